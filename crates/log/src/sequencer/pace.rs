//! How many rows the replicas can take, judged by how far behind the fastest of them is.
//!
//! A stamp is a promise of work, so this is the last place where input can be held back. Backlogs are let in one
//! helping at a time, each once the last has been digested: as fast as the replicas can go, with no rate to tune, and no
//! live row ever queues behind more than one. Helpings grow for replicas that digest them within a tick. In a
//! bulk load a second one waits at the replicas, which would otherwise stand idle for half of the time.
//!
//! Rows are measured by their [weight](deltaflow_model::weight), so a limit of 250,000 is that many narrow rows, or 64 MB
//! of wide ones.
//!
//! See `journal/backlogs-are-paced-by-the-cells.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use tokio::time::Instant;

use crate::TickIndex;
use crate::entry::Entry;
use crate::progress::Report;
use crate::segment::Header;

/// Input is held back while the fastest replica is this far behind, by any measure.
const MAX_LAG: Duration = Duration::from_secs(2);
const MAX_LAG_TICKS: u64 = 40;
const MAX_LAG_WEIGHT: usize = 1_000_000;
/// While it is further behind than this, the strain grows by a step for each tick beyond. While it is less far behind,
/// the strain eases by half a step. See `journal/tick-length.md`.
const EASY_LAG_TICKS: u64 = 2;
const STRAIN_STEP: Duration = Duration::from_millis(10);
/// A stall of a quarter of a second comes to no more than this. Ticks are spaced out by the rest, up to a limit.
const PASSING_STRAIN: Duration = Duration::from_millis(100);
const MAX_RESPITE: Duration = Duration::from_millis(150);
/// What one tick may admit. The segment that crosses a limit still gets in.
const LIVE_WEIGHT_A_TICK: usize = 250_000;
/// How many rows of backlogs may be undigested, to begin with and at the most.
const LEAST_HELPING_WEIGHT: usize = 50_000;
const MOST_HELPING_WEIGHT: usize = 400_000;
/// It is a bulk load while no more than one row in so many is live, and the replicas are never further behind than this.
const BULK_ROWS_TO_ONE_LIVE: usize = 5;
const BULK_LAG_TICKS: u64 = 8;
/// A replica that has been silent for this long no longer sets the pace,
const PACES_FOR: Duration = Duration::from_secs(1);
/// and after this long, which is time enough to restart, no longer pins the log.
const PINS_FOR: Duration = Duration::from_secs(30);
/// How long a sequencer that has just started gives the replicas to be heard.
const ROLL_CALL: Duration = Duration::from_secs(10);

pub(super) struct Pace {
    started: Instant,
    replicas: BTreeMap<u64, (Report, Instant)>,
    /// The latest ticks, oldest first.
    loads: VecDeque<Load>,
    helping_weight: usize,
    strain: Duration,
    /// Every weight above is for each of them.
    shards: usize,
}

struct Load {
    index: TickIndex,
    at: Instant,
    lag: u64,
    weight: usize,
    backlog_weight: usize,
}

/// The weight of the rows that the next tick may admit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Budget {
    pub live_weight: usize,
    pub backlog_weight: usize,
}

impl Pace {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            started: now,
            replicas: BTreeMap::new(),
            loads: VecDeque::new(),
            helping_weight: LEAST_HELPING_WEIGHT,
            strain: Duration::ZERO,
            shards: 1,
        }
    }

    pub(super) fn hear(&mut self, report: Report, now: Instant) {
        self.replicas.insert(report.replica, (report, now));
    }

    /// `headers` has one for each of the tick's segments.
    pub(super) fn record(&mut self, entry: &Entry, headers: &[Arc<Header>], now: Instant) {
        let index = entry.index;
        self.shards = self.replicas.values().map(|(report, _)| report.shard + 1).max().unwrap_or(1);
        self.helping_weight = self
            .next_helping_weight(index, now)
            .clamp(LEAST_HELPING_WEIGHT * self.shards, MOST_HELPING_WEIGHT * self.shards);
        self.strain = self.next_strain(index, now).min(PASSING_STRAIN + MAX_RESPITE);
        let mut load = Load { index, at: now, lag: self.lag(index, now), weight: 0, backlog_weight: 0 };
        for (admission, header) in entry.admitted.iter().zip(headers) {
            let weight = header.applied_weight(admission);
            load.weight += weight;
            load.backlog_weight += if header.is_backlog() { weight } else { 0 };
        }
        self.loads.push_back(load);
        self.loads.pop_front_if(|oldest| oldest.index + MAX_LAG_TICKS < index);
        self.replicas.retain(|_, (_, heard_at)| now - *heard_at < PINS_FOR);
    }

    /// How many of the ticks before `next` the fastest replica has yet to apply, in the shard where that is most. With no
    /// replica there is nobody to wait for.
    pub(super) fn lag(&self, next: TickIndex, now: Instant) -> u64 {
        self.applied(now).map_or(0, |applied| next.saturating_sub(applied))
    }

    fn applied(&self, now: Instant) -> Option<TickIndex> {
        let living = self.replicas.values().filter(|(_, heard_at)| now - *heard_at < PACES_FOR);
        let fastest = living.filter_map(|(report, _)| Some((report.shard, report.applied?))).into_grouping_map().max();
        fastest.into_values().min()
    }

    pub(super) fn shards(&self) -> usize {
        self.shards
    }

    /// How much later than usual the next tick should come. Even an empty tick costs a replica something, so holding back
    /// rows is not enough. And twins must see the same ticks, so this is the only place where two can become one.
    pub(super) fn respite(&self) -> Duration {
        self.strain.saturating_sub(PASSING_STRAIN)
    }

    fn next_strain(&self, next: TickIndex, now: Instant) -> Duration {
        let lag = self.lag(next, now);
        match lag.checked_sub(EASY_LAG_TICKS) {
            None => self.strain.saturating_sub(STRAIN_STEP / 2),
            // A backlog stalls a replica by design, and then the ticks that queued behind it, but for a moment only.
            Some(_) if self.undigested(next, 2 * lag).any(Load::has_backlog) => self.strain,
            Some(beyond) => self.strain + STRAIN_STEP * beyond.min(MAX_LAG_TICKS) as u32,
        }
    }

    pub(super) fn budget(&self, next: TickIndex, now: Instant) -> Budget {
        let lag = self.lag(next, now);
        let undigested = || self.undigested(next, lag);
        let is_stale = undigested().next().is_some_and(|oldest| now - oldest.at >= MAX_LAG);
        let is_swamped = undigested().map(|load| load.weight).sum::<usize>() >= MAX_LAG_WEIGHT * self.shards;
        if is_stale || is_swamped || lag >= MAX_LAG_TICKS {
            return Budget::default();
        }
        let most_backlog_weight = self.helping_weight + if self.is_bulk_load() { self.helping_weight } else { 0 };
        let backlog_weight = most_backlog_weight.saturating_sub(undigested().map(|load| load.backlog_weight).sum());
        Budget { live_weight: LIVE_WEIGHT_A_TICK * self.shards, backlog_weight }
    }

    /// It takes a few helpings to show that the replicas are quick enough.
    fn is_bulk_load(&self) -> bool {
        let live_weight: usize = self.loads.iter().map(|load| load.weight - load.backlog_weight).sum();
        let backlog_weight: usize = self.loads.iter().map(|load| load.backlog_weight).sum();
        backlog_weight >= (BULK_ROWS_TO_ONE_LIVE * live_weight).max(3 * self.helping_weight)
            && self.loads.iter().all(|load| load.lag <= BULK_LAG_TICKS)
    }

    /// Doubles when a whole helping took under a tick, and halves when one takes over two, or none has come of late.
    fn next_helping_weight(&self, next: TickIndex, now: Instant) -> usize {
        let lag = self.lag(next, now);
        let is_heavy = self.undigested(next, lag).any(|load| load.has_backlog() && load.index + 2 <= next);
        let was_whole = self.loads.back().is_some_and(|last| last.backlog_weight >= self.helping_weight);
        if was_whole && self.applied(now) >= Some(next) {
            self.helping_weight * 2
        } else if is_heavy || !self.loads.iter().any(Load::has_backlog) {
            self.helping_weight / 2
        } else {
            self.helping_weight
        }
    }

    fn undigested(&self, next: TickIndex, lag: u64) -> impl Iterator<Item = &Load> {
        self.loads.iter().filter(move |load| load.index + lag >= next)
    }

    /// The first tick that some replica may need. Until every replica has had time to speak, that could be any.
    pub(super) fn pinned_from(&self, now: Instant) -> Option<TickIndex> {
        if now - self.started < ROLL_CALL {
            return Some(0);
        }
        self.replicas.values().filter_map(|(report, _)| report.keep_from).min()
    }
}

impl Load {
    fn has_backlog(&self) -> bool {
        self.backlog_weight > 0
    }
}

impl Budget {
    /// What is left for segments of this one's kind.
    pub(super) fn left_for(&mut self, header: &Header) -> &mut usize {
        if header.is_backlog() { &mut self.backlog_weight } else { &mut self.live_weight }
    }
}
