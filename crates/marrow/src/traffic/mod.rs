//! Marrow's traffic: what is sent, and when.
//!
//! Invariant: a batch is a pure function of the [`ParcelTraffic`] and its [`Dispatch`]. So several machines can share a load
//! without talking, and a checker needs only a list of what was acknowledged to make every row again.
//!
//! What makes the traffic hard, at 400,000 scans a second (all but the network scales with the rate):
//!
//! - Hub 0 gets 30% of all scans. The other hubs, the routes and the customers follow Zipf's law.
//! - Each scan is of one of 2,000,000 live parcels, so a parcel's state is seldom in any cache.
//! - Every 20 s a truck uploads 80,000 five-hour-old scans, which fall on about three routes.
//! - Every 20 s one batch is too late altogether, and another is partly so.
//! - 2% of manifests are rerouted, 0.1% cancelled, and 0.5% come after their parcel's first scans.
//! - Five routes a second change, now and then to another region, and take their parcels along.

mod chance;
mod lane;
mod world;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(crate) use self::lane::TrafficLane;
use self::world::World;
use crate::MarrowSchema;
use crate::rows::GeneratedRows;

const SLOT_MS: u64 = 20;
const ROUTE_CHANGE_EVERY_MS: u64 = 200;
/// The rarer events repeat with this period.
const CYCLE_MS: u64 = 20_000;
const TOO_LATE_AT_MS: u64 = 5_000;
const BACKLOG_AT_MS: u64 = 10_000;
/// The live parcels number this many seconds of scans.
const LIVE_S: u64 = 5;
/// The size of a batch that is sent before the clock starts.
const BULK_ROWS: u64 = 50_000;

/// The parameters that determine the generated rows, apart from the start time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ParcelTraffic {
    pub seed: u64,
    /// Scans a second, over all lanes.
    pub rate: u64,
    pub schema: MarrowSchema,
    /// How many trucks upload their backlogs within one second, once in each cycle.
    pub trucks: u64,
    /// Whether the traffic comes after a whole retention of history, as on any day but the first. Backlogs are then for
    /// parcels from the oldest tenth of that.
    pub steady: bool,
}

/// Identifies one batch, so that its rows can be generated again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Dispatch {
    /// The wall-clock time at which the traffic began.
    pub start_ms: u64,
    /// The stretch of traffic that the batch belongs to, in milliseconds since `start_ms`.
    pub slot: Range<u64>,
    pub lane: TrafficLane,
    pub content: BatchContent,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum BatchContent {
    Hubs,
    Routes,
    /// Manifests of the parcels that are live at the start, beginning with the parcel of this number.
    FirstManifests(u64),
    /// One scan for each parcel that is live at the start, beginning with the parcel of this number.
    FirstScans(u64),
    Bookings,
    Cancellations,
    Scans,
    RouteChange,
    /// The backlog that the truck of this number uploads in the current cycle.
    Backlog(u64),
    TooLate,
    PartlyTooLate,
}

impl ParcelTraffic {
    /// Returns the initial batches: the network, and the live parcels with one scan each. Some rows are old enough to
    /// expire soon.
    pub(crate) fn opening(&self, start_ms: u64) -> impl Iterator<Item = Dispatch> + use<> {
        let firsts = (0..self.live_parcels()).step_by(BULK_ROWS as usize);
        let parcels = firsts.flat_map(|first| [BatchContent::FirstManifests(first), BatchContent::FirstScans(first)]);
        let dispatch = move |content| Dispatch { start_ms, slot: 0..0, lane: TrafficLane::ONLY, content };
        [BatchContent::Hubs, BatchContent::Routes].into_iter().chain(parcels).map(dispatch)
    }

    /// Returns the ordinary traffic of the first `length_ms` in large batches, to fill the engine quickly.
    pub(crate) fn history(&self, start_ms: u64, length_ms: u64) -> impl Iterator<Item = Dispatch> + use<> {
        let slot_ms = (BULK_ROWS * 1000 / self.rate).max(1);
        (0..length_ms).step_by(slot_ms as usize).flat_map(move |from| {
            let slot = from..length_ms.min(from + slot_ms);
            BatchContent::ORDINARY.map(|content| Dispatch {
                start_ms,
                slot: slot.clone(),
                lane: TrafficLane::ONLY,
                content,
            })
        })
    }

    /// One lane's share of a stretch of the traffic, by rising due time.
    pub(crate) fn stream(
        &self,
        start_ms: u64,
        ms: Range<u64>,
        lane: TrafficLane,
    ) -> impl Iterator<Item = Dispatch> + use<> {
        let traffic = *self;
        let first_ms = ms.start;
        ms.step_by(SLOT_MS as usize).flat_map(move |from| {
            let contents = traffic.contents((from - first_ms) % CYCLE_MS, lane);
            contents.into_iter().map(move |content| Dispatch { start_ms, slot: from..from + SLOT_MS, lane, content })
        })
    }

    pub(crate) fn rows(&self, dispatch: &Dispatch) -> GeneratedRows {
        World::new(self, dispatch).rows()
    }

    fn live_parcels(&self) -> u64 {
        (LIVE_S * self.rate).max(1000)
    }

    /// What a lane sends in the slot that begins this far into a cycle.
    fn contents(&self, phase_ms: u64, lane: TrafficLane) -> Vec<BatchContent> {
        let mut contents = BatchContent::ORDINARY.to_vec();
        if lane.is_first() && phase_ms.is_multiple_of(ROUTE_CHANGE_EVERY_MS) {
            contents.push(BatchContent::RouteChange);
        }
        if lane.is_first() && phase_ms == TOO_LATE_AT_MS {
            contents.extend([BatchContent::TooLate, BatchContent::PartlyTooLate]);
        }
        let uploads_now = |truck: &u64| phase_ms == BACKLOG_AT_MS + truck * SLOT_MS % 1000;
        contents.extend(lane.share(0..self.trucks).filter(uploads_now).map(BatchContent::Backlog));
        contents
    }
}

impl Dispatch {
    /// Returns when the batch is due. Lanes are staggered within a slot, so that together they do not send in bursts.
    pub(crate) fn due_ms(&self) -> u64 {
        self.start_ms + self.slot.start + self.lane.offset(self.slot.end - self.slot.start)
    }

    /// Splits this batch into small ones that are spread over its slot. All lanes together send `per_second` of them.
    pub(crate) fn in_pieces(self, per_second: u64) -> impl Iterator<Item = Self> {
        let count = (per_second * SLOT_MS).div_ceil(1000);
        self.lane.share(0..count).map(move |index| Self { lane: TrafficLane { index, count }, ..self.clone() })
    }
}

impl BatchContent {
    const ORDINARY: [Self; 3] = [Self::Bookings, Self::Cancellations, Self::Scans];
}

#[cfg(test)]
mod tests;
