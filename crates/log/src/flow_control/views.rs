//! Decides how far a replica may read ahead of its views, and which views input waits for.
//!
//! A view may lag because the replica is overloaded, in which case input should be held back, or because the view is a
//! runaway, which must not hold back anything. So input does not wait for a single slow view, unless a bulk load
//! explains its lag. Input waits for several slow views for a few seconds, and after that only if they are the
//! majority. Ticks never wait for a straggler, since a tick may be the one that drops it.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use deltaflow_model::{CommitTime, ViewId};

use crate::TickIndex;

/// How far the ticks sent to the dataflow may run ahead of the tables.
const TABLES_WINDOW: LagWindow = LagWindow { ticks: 64, rows: 250_000 };
/// How far the ticks sent to the dataflow may run ahead of a view that is not straggling.
const VIEWS_WINDOW: LagWindow = LagWindow { ticks: 1024, rows: 1_000_000 };
/// A view that lags by this many rows is working through a bulk load, so input waits for it even if no other view lags.
const BULK_WINDOW: LagWindow = LagWindow { ticks: u64::MAX, rows: 250_000 };
/// Input does not wait for the slowest view in every this many, rounded up.
const LONE_IN: usize = 100;
/// A view is straggling if it has not completed a tick this long after the tick was sent.
pub const STRAGGLING_AFTER: Duration = Duration::from_secs(10);
/// How often a straggler's lag is measured.
const MEASURE_EVERY: Duration = Duration::from_secs(30);
/// A straggler is a runaway once this many measurements in a row have found its lag no smaller.
const MAX_FAILED_CHECKS: u32 = 3;
/// How long a straggler may fail to reduce its lag before it is a runaway.
pub const RUNAWAY_AFTER: Duration = MEASURE_EVERY.saturating_mul(MAX_FAILED_CHECKS);

/// Turns the progress of a replica's views into the progress that the replica reports to the sequencers.
///
/// Every `now` must come from a clock that stands still while the process is paused.
pub struct ViewBackpressure {
    /// The recent ticks sent to the dataflow, by rising time. There is always at least one.
    sent: VecDeque<SentTick>,
    stragglers: HashMap<ViewId, Straggler>,
}

#[derive(Clone, Copy)]
struct SentTick {
    time: CommitTime,
    next: TickIndex,
    rows_so_far: usize,
    at: Duration,
}

#[derive(Clone, Copy)]
struct Straggler {
    measured_at: Duration,
    lag: Duration,
    failed_checks: u32,
}

struct LagWindow {
    ticks: u64,
    rows: usize,
}

/// What a replica should do, given how far its views have got.
#[derive(Debug, PartialEq, Eq)]
pub struct BackpressureDecision {
    /// Whether another tick may be sent to the dataflow.
    pub has_room: bool,
    /// The time of the last tick that counts as applied, for the purpose of admitting input.
    pub done: CommitTime,
    /// The index of the tick after that at `done`, which the replica reports as its progress.
    pub done_before: TickIndex,
}

impl ViewBackpressure {
    /// Starts at a position in the log, given by the `time` of its last tick and the index of the `next`.
    pub fn new(time: CommitTime, next: TickIndex) -> Self {
        Self { sent: [SentTick { time, next, rows_so_far: 0, at: Duration::ZERO }].into(), stragglers: HashMap::new() }
    }

    /// Records that the tick at `time`, which precedes tick `next` and has this many `rows`, was sent to the dataflow.
    pub fn note_sent(&mut self, now: Duration, time: CommitTime, next: TickIndex, rows: usize) {
        debug_assert!(time > self.last().time, "ticks are sent in order");
        self.sent.push_back(SentTick { time, next, rows_so_far: self.last().rows_so_far + rows, at: now });
    }

    /// Decides which tick counts as applied, and whether there is room for another. The tables are complete at
    /// `applied`. `views` has the complete time of each view that input may wait for, and is sorted in place.
    ///
    /// For example, take five views, tables at 100 s, and little input. If the views are at 92, 100, 100, 100 and 100,
    /// the one slow view is ignored and 100 counts as applied. At 92, 95, 100, 100 and 100 it is 95. At 60, 70, 100,
    /// 100 and 100 both slow views are stragglers, so it is 100 again. At 60, 70, 80, 100 and 100 the stragglers are
    /// the majority, so it is the median, 80.
    pub fn review(&mut self, now: Duration, applied: CommitTime, views: &mut [CommitTime]) -> BackpressureDecision {
        let overdue = self.overdue(now);
        views.sort_unstable();
        let or_tables = |view: Option<&CommitTime>| view.map_or(applied, |&view| view.min(applied));
        // Count the slowest views that input need not wait for: the stragglers, or else the slowest one in a hundred.
        let stragglers = views.partition_point(|&complete| complete < overdue);
        let keeping_up = or_tables(views.get(stragglers));
        let lone = if self.is_within(keeping_up, BULK_WINDOW) { views.len().div_ceil(LONE_IN) } else { 0 };
        // Skip those views, but never go past the median.
        let done = self.at(or_tables(views.get(stragglers.max(lone).min(views.len() / 2))));
        let has_room = self.is_within(applied, TABLES_WINDOW) && self.is_within(keeping_up, VIEWS_WINDOW);
        // Forget the ticks that are both applied and overdue, except for the last of them.
        while self.sent.get(1).is_some_and(|second| second.time <= done.time.min(overdue)) {
            self.sent.pop_front();
        }
        BackpressureDecision { has_room, done: done.time, done_before: done.next }
    }

    /// The views that have straggled for [`RUNAWAY_AFTER`] without reducing their lag. No view is reported while the
    /// tables lag as well, since then the whole replica is stuck.
    pub fn runaways(&mut self, now: Duration, applied: CommitTime, views: &[(ViewId, CommitTime)]) -> Vec<ViewId> {
        let overdue = self.overdue(now);
        let last = self.last().time;
        let before = std::mem::take(&mut self.stragglers);
        let mut runaways = Vec::new();
        for &(view, complete) in views.iter().filter(|&&(_, complete)| complete < overdue && applied >= overdue) {
            let fresh = Straggler { measured_at: now, lag: last.since(complete), failed_checks: 0 };
            let straggler = match before.get(&view) {
                Some(&then) if now < then.measured_at + MEASURE_EVERY => then,
                Some(then) if fresh.lag >= then.lag => Straggler { failed_checks: then.failed_checks + 1, ..fresh },
                _ => fresh,
            };
            runaways.extend((straggler.failed_checks >= MAX_FAILED_CHECKS).then_some(view));
            self.stragglers.insert(view, straggler);
        }
        runaways
    }

    /// The latest time that a view should have completed by now.
    fn overdue(&self, now: Duration) -> CommitTime {
        let count = self.sent.partition_point(|sent| sent.at + STRAGGLING_AFTER <= now);
        count.checked_sub(1).map_or(CommitTime::default(), |last| self.sent[last].time)
    }

    /// Whether the ticks and rows that were sent after `time` fit in the `window`.
    fn is_within(&self, time: CommitTime, window: LagWindow) -> bool {
        let then = self.at(time);
        let last = self.last();
        last.next - then.next < window.ticks && last.rows_so_far - then.rows_so_far < window.rows
    }

    /// The last tick sent at or before `time`, or the oldest that is remembered.
    fn at(&self, time: CommitTime) -> SentTick {
        self.sent[self.sent.partition_point(|sent| sent.time <= time).saturating_sub(1)]
    }

    fn last(&self) -> SentTick {
        self.sent[self.sent.len() - 1]
    }
}

#[cfg(test)]
#[path = "views_tests.rs"]
mod tests;
