//! Marrow's traffic: what is sent, and when.
//!
//! Invariant: a batch is a pure function of the [`ParcelTraffic`] and its [`Dispatch`]. So several machines can share a
//! load without talking, and a checker needs only a list of what was acknowledged to make every row again.
//!
//! What makes the traffic hard, at 400,000 scans a second (all but the network scales with the rate):
//!
//! - Hub 0 gets 30% of all scans. The other hubs, the routes and the customers follow Zipf's law.
//! - Each scan is of one of 2,000,000 live parcels (or as many as are asked for), so a parcel's state is seldom in any
//!   cache.
//! - Every 20 s a truck uploads 80,000 five-hour-old scans, which fall on about three routes.
//! - Every 20 s one batch is too late altogether, and another is partly so.
//! - 2% of manifests are rerouted, 0.1% cancelled, and 0.5% come after their parcel's first scans. A manifest
//!   changes 5 s after its booking or, on request, at any moment of the parcel's journey.
//! - Five routes a second change, now and then to another region, and take their parcels along.
//! - On request, the busiest route changes region every 20 s, and once all routes do.

mod chance;
mod lane;
mod world;

use std::iter;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use self::chance::Dice;
pub(crate) use self::lane::TrafficLane;
use self::world::{SCANS_PER_PARCEL, World, booked_by, held_parcels};
use crate::MarrowSchema;
use crate::network::ROUTES;
use crate::rows::{GeneratedRows, ManifestRow, ScanRow};

const SLOT_MS: u64 = 20;
const ROUTE_CHANGE_EVERY_MS: u64 = 200;
/// The rarer events repeat with this period.
const CYCLE_MS: u64 = 20_000;
const TOO_LATE_AT_MS: u64 = 5_000;
const BACKLOG_AT_MS: u64 = 10_000;
const MOVE_AT_MS: u64 = 17_000;
/// By default, the live parcels number this many seconds of scans.
const LIVE_S: u64 = 5;
/// The size of a batch that is sent before the clock starts.
const BULK_ROWS: u64 = 50_000;

/// The parameters that determine the generated rows, apart from the start time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ParcelTraffic {
    pub seed: u64,
    /// Scans a second, over all lanes.
    pub rate: u64,
    /// How many parcels a scan picks among. Nothing is stored for a parcel, so there may be any number.
    pub live_parcels: u64,
    /// Whether parcels are rerouted and cancelled at any moment of their journeys, and not soon after they are booked.
    /// In a long journey, only then do they have scans that must be joined again.
    pub changes_mid_journey: bool,
    pub schema: MarrowSchema,
    /// How many trucks upload their backlogs within one second, once in each cycle.
    pub trucks: u64,
    /// Whether the traffic comes after a whole retention of history, as on any day but the first. Backlogs are then for
    /// parcels from the oldest tenth of that.
    pub steady: bool,
    pub replanning: Option<Replanning>,
}

/// Which routes the planners move to other regions, besides the few that change all the time.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub(crate) enum Replanning {
    /// The busiest route, which has a tenth of all parcels, every 20 s.
    Busiest,
    /// The busiest route every 20 s, and every route once, three quarters of the way through.
    All,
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
    /// New routes for parcels that are under way. Without `changes_mid_journey` they are among the bookings.
    Reroutes,
    Cancellations,
    Scans,
    RouteChange,
    /// The busiest `routes` routes move to other regions. Each plan of a run has the next `edition`.
    Replan {
        routes: u64,
        edition: u64,
    },
    /// The backlog that the truck of this number uploads in the current cycle.
    Backlog(u64),
    TooLate,
    PartlyTooLate,
}

impl ParcelTraffic {
    /// Returns the usual traffic at `rate` scans a second.
    pub(crate) fn new(rate: u64, schema: MarrowSchema) -> Self {
        let live_parcels = (LIVE_S * rate).max(1000);
        Self {
            seed: 1,
            rate,
            live_parcels,
            changes_mid_journey: false,
            schema,
            trucks: 1,
            steady: false,
            replanning: None,
        }
    }

    /// Returns this traffic with another number of live parcels, whose journeys are longer or shorter to match.
    pub(crate) fn with_live_parcels(self, live_parcels: u64) -> Self {
        let journey_s = (live_parcels * SCANS_PER_PARCEL).div_ceil(self.rate) as u32;
        Self { live_parcels, schema: MarrowSchema { journey_s, ..self.schema }, ..self }
    }

    /// Returns this traffic with as many live parcels as make each journey last as long as the schema says.
    pub(crate) fn with_whole_journeys(self) -> Self {
        Self { live_parcels: (u64::from(self.schema.journey_s) * self.rate / SCANS_PER_PARCEL).max(1000), ..self }
    }

    /// Returns a lane's share of the initial batches: the network, and the live parcels with one scan each. Some rows
    /// are old enough to expire soon. Steady traffic has no such scans, since they would expire before it begins.
    pub(crate) fn opening(&self, start_ms: u64, lane: TrafficLane) -> impl Iterator<Item = Dispatch> + use<> {
        let steady = self.steady;
        let network = [BatchContent::Hubs, BatchContent::Routes].into_iter().filter(move |_| lane.is_first());
        let firsts = lane.share(0..self.live_parcels.div_ceil(BULK_ROWS)).map(|batch| batch * BULK_ROWS);
        let parcels = firsts.flat_map(move |first| {
            iter::once(BatchContent::FirstManifests(first)).chain((!steady).then_some(BatchContent::FirstScans(first)))
        });
        network.chain(parcels).map(move |content| Dispatch { start_ms, slot: 0..0, lane: TrafficLane::ONLY, content })
    }

    /// Returns a lane's share of one kind of ordinary traffic in large batches, to fill the engine quickly.
    pub(crate) fn history(
        &self,
        start_ms: u64,
        ms: Range<u64>,
        content: BatchContent,
        lane: TrafficLane,
    ) -> impl Iterator<Item = Dispatch> + use<> {
        // The scans of one batch are dated alike, so a batch spans at most a second, and they expire evenly.
        let scans_ms = (BULK_ROWS * 1000 / self.rate).clamp(1, 1000);
        let slot_ms = if content == BatchContent::Scans { scans_ms } else { SCANS_PER_PARCEL * scans_ms };
        lane.share(0..(ms.end - ms.start).div_ceil(slot_ms)).map(move |batch| {
            let from = ms.start + batch * slot_ms;
            Dispatch { start_ms, slot: from..ms.end.min(from + slot_ms), lane: TrafficLane::ONLY, content }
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
        let length_ms = ms.end - ms.start;
        ms.step_by(SLOT_MS as usize).flat_map(move |from| {
            let contents = traffic.contents((from - first_ms) % CYCLE_MS, lane);
            let plan = traffic.plan(from - first_ms, length_ms).filter(|_| lane.is_first());
            let dispatch = move |content| Dispatch { start_ms, slot: from..from + SLOT_MS, lane, content };
            contents.into_iter().chain(plan).map(dispatch)
        })
    }

    pub(crate) fn rows(&self, dispatch: &Dispatch) -> GeneratedRows {
        World::new(self, dispatch).rows()
    }

    /// Returns the numbers of the parcels that are being scanned this long after the traffic began.
    pub(crate) fn live_at(&self, ms: u64) -> Range<u64> {
        booked_by(self, ms) - self.live_parcels..booked_by(self, ms)
    }

    /// Returns a range that includes the number of every parcel in a batch.
    pub(crate) fn parcels_in(&self, dispatch: &Dispatch) -> Range<u64> {
        World::new(self, dispatch).parcels()
    }

    /// Returns the parcel of each row in a batch of [`BatchContent::Scans`], which costs far less than making the rows.
    pub(crate) fn scanned_parcels<'a>(&'a self, dispatch: &'a Dispatch) -> impl Iterator<Item = u64> {
        assert_eq!(dispatch.content, BatchContent::Scans);
        World::new(self, dispatch).scanned_parcels()
    }

    /// Returns the rows at these `positions` in a batch of [`BatchContent::Scans`].
    pub(crate) fn scans_at(&self, dispatch: &Dispatch, positions: &[u32]) -> Vec<ScanRow> {
        assert_eq!(dispatch.content, BatchContent::Scans);
        World::new(self, dispatch).fresh_scans(positions.iter().copied())
    }

    /// Returns those rows of a batch of [`BatchContent::Reroutes`] that are about `parcels`.
    pub(crate) fn reroutes_of(&self, dispatch: &Dispatch, parcels: &Range<u64>) -> Vec<ManifestRow> {
        assert_eq!(dispatch.content, BatchContent::Reroutes);
        World::new(self, dispatch).reroutes(parcels)
    }

    /// Picks the parcel for the lookup of this `number`, evenly among those that are held after `ms` of traffic.
    pub(crate) fn held_parcel(&self, ms: u64, number: u64) -> i64 {
        Dice::new(&[self.seed, number]).one_of(&held_parcels(self, ms)) as i64
    }

    /// Returns the new plan of the routes, if one is due `elapsed_ms` into a stream that lasts `length_ms`.
    fn plan(&self, elapsed_ms: u64, length_ms: u64) -> Option<BatchContent> {
        let all_at_ms = (self.replanning? == Replanning::All).then_some(length_ms / 4 * 3 / SLOT_MS * SLOT_MS);
        let routes = match elapsed_ms {
            _ if Some(elapsed_ms) == all_at_ms => ROUTES as u64,
            _ if elapsed_ms % CYCLE_MS == MOVE_AT_MS => 1,
            _ => return None,
        };
        let earlier_moves = (elapsed_ms + CYCLE_MS - MOVE_AT_MS - 1) / CYCLE_MS;
        let edition = earlier_moves + u64::from(all_at_ms.is_some_and(|at_ms| at_ms < elapsed_ms));
        Some(BatchContent::Replan { routes, edition })
    }

    /// What a lane sends in the slot that begins this far into a cycle.
    fn contents(&self, phase_ms: u64, lane: TrafficLane) -> Vec<BatchContent> {
        let mut contents = BatchContent::ORDINARY.to_vec();
        contents.extend(self.changes_mid_journey.then_some(BatchContent::Reroutes));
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
