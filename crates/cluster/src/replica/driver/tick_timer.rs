//! Times the stages through which each tick goes in a replica's first process.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use deltaflow_model::CommitTime;

use crate::stats::TickStages;

/// Follows the ticks from the log to the views. Flow control bounds how many are under way.
#[derive(Default)]
pub(super) struct TickTimer {
    /// The stages of the ticks that are done.
    pub(super) totals: TickStages,
    in_tables: VecDeque<TimedTick>,
    in_views: VecDeque<TimedTick>,
}

struct TimedTick {
    time: CommitTime,
    /// The stages that are over.
    stages: TickStages,
    /// When the present stage began.
    since: Instant,
}

impl TickTimer {
    /// Records that the tick at `time` was read from the log at `read_at`, when it had this `age`, and reached the
    /// workers at `now`.
    pub(super) fn note_sent(&mut self, time: CommitTime, age: Duration, read_at: Instant, now: Instant) {
        let stages = TickStages { log: age, routing: now - read_at, ..TickStages::default() };
        self.in_tables.push_back(TimedTick { time, stages, since: now });
    }

    /// Records that by `now` the tables have `applied` the ticks up to one time, and the views are `done` up to another.
    pub(super) fn note_progress(&mut self, applied: CommitTime, done: CommitTime, now: Instant) {
        while let Some(TimedTick { time, stages, since }) = self.in_tables.pop_front_if(|tick| tick.time <= applied) {
            self.in_views.push_back(TimedTick {
                time,
                stages: TickStages { tables: now - since, ..stages },
                since: now,
            });
        }
        while let Some(TimedTick { stages, since, .. }) = self.in_views.pop_front_if(|tick| tick.time <= done) {
            self.totals.ticks += 1;
            self.totals.log += stages.log;
            self.totals.routing += stages.routing;
            self.totals.tables += stages.tables;
            self.totals.views += now - since;
        }
    }
}

#[test]
fn ticks_that_overlap_are_each_timed_and_count_once_they_are_done() {
    let start = Instant::now();
    let at = |ms| start + Duration::from_millis(ms);
    let mut timer = TickTimer::default();
    timer.note_sent(CommitTime(1), Duration::from_millis(9), at(0), at(2));
    timer.note_sent(CommitTime(2), Duration::from_millis(7), at(50), at(51));
    timer.note_progress(CommitTime(1), CommitTime(0), at(60));
    timer.note_sent(CommitTime(3), Duration::from_millis(500), at(100), at(101));
    timer.note_progress(CommitTime(3), CommitTime(1), at(110));
    timer.note_progress(CommitTime(3), CommitTime(2), at(115));
    let stages = timer.totals.by_name().map(|(name, time)| (name, time.as_millis()));
    assert_eq!((timer.totals.ticks, stages), (2, [("log", 16), ("routing", 3), ("tables", 58 + 59), ("views", 55)]));
}
