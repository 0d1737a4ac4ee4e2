//! Decides how far a replica may run ahead of its views, and which views it has stopped waiting for.
//!
//! Two things look alike from here. Under overload views fall behind, and the cure is to hold back input. A runaway
//! view falls behind too, and must not hold back anything. So input doesn't wait for a lone slow view, unless it has
//! a flood of rows to excuse it; it waits for several for a few seconds; and after that only for the majority. Ticks
//! themselves never wait for a straggler, since one of them may be the one that drops it.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use deltaflow_model::{CommitTime, ViewId};

use crate::TickIndex;

/// How far the ticks sent may run ahead of the tables.
const TABLES_WINDOW: LagWindow = LagWindow { ticks: 64, rows: 250_000 };
/// How far they may run ahead of a view that is not straggling.
const VIEWS_WINDOW: LagWindow = LagWindow { ticks: 1024, rows: 1_000_000 };
/// A view that is behind by more than this is not slow, but swamped.
const BULK_WINDOW: LagWindow = LagWindow { ticks: u64::MAX, rows: 250_000 };
/// The slowest one in so many views counts as alone.
const LONE_IN: usize = 100;
/// A view that has taken this long over a tick is straggling.
pub const STRAGGLING_AFTER: Duration = Duration::from_secs(10);
/// A straggler's lag is measured this often, and it is a runaway once it has gained no ground so many times running.
const MEASURE_EVERY: Duration = Duration::from_secs(30);
const MAX_FAILED_CHECKS: u32 = 3;
pub const RUNAWAY_AFTER: Duration = MEASURE_EVERY.saturating_mul(MAX_FAILED_CHECKS);

/// Every `now` is on a clock that stands still while the process does.
pub struct ViewBackpressure {
    /// Never empty, and by rising time.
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

#[derive(Debug, PartialEq, Eq)]
pub struct BackpressureDecision {
    /// Whether another tick may be sent.
    pub has_room: bool,
    /// The last tick that counts as done, for admitting input.
    pub done: CommitTime,
    pub done_before: TickIndex,
}

impl ViewBackpressure {
    pub fn new(time: CommitTime, next: TickIndex) -> Self {
        Self { sent: [SentTick { time, next, rows_so_far: 0, at: Duration::ZERO }].into(), stragglers: HashMap::new() }
    }

    pub fn note_sent(&mut self, now: Duration, time: CommitTime, next: TickIndex, rows: usize) {
        self.sent.push_back(SentTick { time, next, rows_so_far: self.last().rows_so_far + rows, at: now });
    }

    /// `views` are the times at which those that have begun are complete.
    pub fn review(&mut self, now: Duration, applied: CommitTime, views: &mut [CommitTime]) -> BackpressureDecision {
        let overdue = self.overdue(now);
        views.sort_unstable();
        let or_tables = |view: Option<&CommitTime>| view.map_or(applied, |&view| view.min(applied));
        let stragglers = views.partition_point(|&complete| complete < overdue);
        let keeping_up = or_tables(views.get(stragglers));
        let lone = if self.is_within(keeping_up, BULK_WINDOW) { views.len().div_ceil(LONE_IN) } else { 0 };
        let done = self.at(or_tables(views.get(stragglers.max(lone).min(views.len() / 2))));
        let has_room = self.is_within(applied, TABLES_WINDOW) && self.is_within(keeping_up, VIEWS_WINDOW);
        while self.sent.get(1).is_some_and(|second| second.time <= done.time.min(overdue)) {
            self.sent.pop_front();
        }
        BackpressureDecision { has_room, done: done.time, done_before: done.next }
    }

    /// Blames no view while the tables are late as well, since then it is the whole replica that is stuck.
    pub fn runaways(&mut self, now: Duration, applied: CommitTime, views: &[(ViewId, CommitTime)]) -> Vec<ViewId> {
        let (overdue, last) = (self.overdue(now), self.last().time);
        let (before, mut runaways) = (std::mem::take(&mut self.stragglers), Vec::new());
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

    fn is_within(&self, time: CommitTime, window: LagWindow) -> bool {
        let (then, last) = (self.at(time), self.last());
        last.next - then.next < window.ticks && last.rows_so_far - then.rows_so_far < window.rows
    }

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
