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
use crate::entry::TickEntry;
use crate::progress::Report;
use crate::segment::Header;

/// Input is held back while the fastest replica is this far behind, by any measure.
const MAX_LAG: Duration = Duration::from_secs(2);
const MAX_LAG_TICKS: u64 = 40;
const MAX_LAG_WEIGHT: usize = 1_000_000;
/// While it is further behind than this, the strain grows by a step for each tick beyond. While it is less far behind,
/// the strain eases by half a step. See `journal/tick-length.md`.
const EASY_LAG_TICKS: u64 = 2;
const LAG_STEP: Duration = Duration::from_millis(10);
/// A stall of a quarter of a second comes to no more than this. Ticks are spaced out by the rest, up to a limit.
const TOLERATED_LAG: Duration = Duration::from_millis(100);
const MAX_TICK_BACKOFF: Duration = Duration::from_millis(150);
/// What one tick may admit. The segment that crosses a limit still gets in.
const LIVE_WEIGHT_PER_TICK: usize = 250_000;
/// How many rows of backlogs may be undigested, to begin with and at the most.
const MIN_BACKLOG_WINDOW: usize = 50_000;
const MAX_BACKLOG_WINDOW: usize = 400_000;
/// It is a bulk load while no more than one row in so many is live, and the replicas are never further behind than this.
const BULK_ROWS_TO_ONE_LIVE: usize = 5;
const BULK_LAG_TICKS: u64 = 8;
/// A replica that has been silent for this long no longer sets the pace,
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// and after this long, which is time enough to restart, no longer pins the log.
const PIN_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a sequencer that has just started gives the replicas to be heard.
const STARTUP_GRACE: Duration = Duration::from_secs(10);

pub(crate) struct AdmissionControl {
    started: Instant,
    replicas: BTreeMap<u64, (Report, Instant)>,
    /// The latest ticks, oldest first.
    loads: VecDeque<TickLoad>,
    backlog_window: usize,
    accumulated_lag: Duration,
    /// Every weight above is for each of them.
    shards: usize,
}

struct TickLoad {
    index: TickIndex,
    at: Instant,
    lag: u64,
    weight: usize,
    backlog_weight: usize,
}

/// The weight of the rows that the next tick may admit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct AdmissionBudget {
    pub live_weight: usize,
    pub backlog_weight: usize,
}

impl AdmissionControl {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            started: now,
            replicas: BTreeMap::new(),
            loads: VecDeque::new(),
            backlog_window: MIN_BACKLOG_WINDOW,
            accumulated_lag: Duration::ZERO,
            shards: 1,
        }
    }

    pub(crate) fn receive(&mut self, report: Report, now: Instant) {
        self.replicas.insert(report.replica, (report, now));
    }

    /// `headers` has one for each of the tick's segments.
    pub(crate) fn record(&mut self, entry: &TickEntry, headers: &[Arc<Header>], now: Instant) {
        let index = entry.index;
        self.shards = self.replicas.values().map(|(report, _)| report.shard + 1).max().unwrap_or(1);
        self.backlog_window = self
            .next_backlog_window(index, now)
            .clamp(MIN_BACKLOG_WINDOW * self.shards, MAX_BACKLOG_WINDOW * self.shards);
        self.accumulated_lag = self.next_accumulated_lag(index, now).min(TOLERATED_LAG + MAX_TICK_BACKOFF);
        let mut load = TickLoad { index, at: now, lag: self.lag(index, now), weight: 0, backlog_weight: 0 };
        for (admission, header) in entry.admitted.iter().zip(headers) {
            let weight = header.applied_weight(admission);
            load.weight += weight;
            load.backlog_weight += if header.is_backlog() { weight } else { 0 };
        }
        self.loads.push_back(load);
        self.loads.pop_front_if(|oldest| oldest.index + MAX_LAG_TICKS < index);
        self.replicas.retain(|_, (_, heard_at)| now - *heard_at < PIN_TIMEOUT);
    }

    /// How many of the ticks before `next` the fastest replica has yet to apply, in the shard where that is most. With no
    /// replica there is nobody to wait for.
    pub(crate) fn lag(&self, next: TickIndex, now: Instant) -> u64 {
        self.applied(now).map_or(0, |applied| next.saturating_sub(applied))
    }

    fn applied(&self, now: Instant) -> Option<TickIndex> {
        let living = self.replicas.values().filter(|(_, heard_at)| now - *heard_at < REPORT_TIMEOUT);
        let fastest = living.filter_map(|(report, _)| Some((report.shard, report.applied?))).into_grouping_map().max();
        fastest.into_values().min()
    }

    pub(crate) fn shards(&self) -> usize {
        self.shards
    }

    /// How much later than usual the next tick should come. Even an empty tick costs a replica something, so holding back
    /// rows is not enough. And twins must see the same ticks, so this is the only place where two can become one.
    pub(crate) fn tick_backoff(&self) -> Duration {
        self.accumulated_lag.saturating_sub(TOLERATED_LAG)
    }

    fn next_accumulated_lag(&self, next: TickIndex, now: Instant) -> Duration {
        let lag = self.lag(next, now);
        match lag.checked_sub(EASY_LAG_TICKS) {
            None => self.accumulated_lag.saturating_sub(LAG_STEP / 2),
            // A backlog stalls a replica by design, and then the ticks that queued behind it, but for a moment only.
            Some(_) if self.unapplied(next, 2 * lag).any(TickLoad::has_backlog) => self.accumulated_lag,
            Some(beyond) => self.accumulated_lag + LAG_STEP * beyond.min(MAX_LAG_TICKS) as u32,
        }
    }

    pub(crate) fn budget(&self, next: TickIndex, now: Instant) -> AdmissionBudget {
        let lag = self.lag(next, now);
        let unapplied = || self.unapplied(next, lag);
        let is_stale = unapplied().next().is_some_and(|oldest| now - oldest.at >= MAX_LAG);
        let is_overloaded = unapplied().map(|load| load.weight).sum::<usize>() >= MAX_LAG_WEIGHT * self.shards;
        if is_stale || is_overloaded || lag >= MAX_LAG_TICKS {
            return AdmissionBudget::default();
        }
        let max_backlog_weight = self.backlog_window + if self.is_bulk_load() { self.backlog_window } else { 0 };
        let backlog_weight = max_backlog_weight.saturating_sub(unapplied().map(|load| load.backlog_weight).sum());
        AdmissionBudget { live_weight: LIVE_WEIGHT_PER_TICK * self.shards, backlog_weight }
    }

    /// It takes a few helpings to show that the replicas are quick enough.
    fn is_bulk_load(&self) -> bool {
        let live_weight: usize = self.loads.iter().map(|load| load.weight - load.backlog_weight).sum();
        let backlog_weight: usize = self.loads.iter().map(|load| load.backlog_weight).sum();
        backlog_weight >= (BULK_ROWS_TO_ONE_LIVE * live_weight).max(3 * self.backlog_window)
            && self.loads.iter().all(|load| load.lag <= BULK_LAG_TICKS)
    }

    /// Doubles when a whole helping took under a tick, and halves when one takes over two, or none has come of late.
    fn next_backlog_window(&self, next: TickIndex, now: Instant) -> usize {
        let lag = self.lag(next, now);
        let is_heavy = self.unapplied(next, lag).any(|load| load.has_backlog() && load.index + 2 <= next);
        let was_whole = self.loads.back().is_some_and(|last| last.backlog_weight >= self.backlog_window);
        if was_whole && self.applied(now) >= Some(next) {
            self.backlog_window * 2
        } else if is_heavy || !self.loads.iter().any(TickLoad::has_backlog) {
            self.backlog_window / 2
        } else {
            self.backlog_window
        }
    }

    fn unapplied(&self, next: TickIndex, lag: u64) -> impl Iterator<Item = &TickLoad> {
        self.loads.iter().filter(move |load| load.index + lag >= next)
    }

    /// The first tick that some replica may need. Until every replica has had time to speak, that could be any.
    pub(crate) fn pinned_from(&self, now: Instant) -> Option<TickIndex> {
        if now - self.started < STARTUP_GRACE {
            return Some(0);
        }
        self.replicas.values().filter_map(|(report, _)| report.keep_from).min()
    }
}

impl TickLoad {
    fn has_backlog(&self) -> bool {
        self.backlog_weight > 0
    }
}

impl AdmissionBudget {
    /// What is left for segments of this one's kind.
    pub(crate) fn left_for(&mut self, header: &Header) -> &mut usize {
        if header.is_backlog() { &mut self.backlog_weight } else { &mut self.live_weight }
    }
}
