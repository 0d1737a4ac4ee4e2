//! The temporal filter: a row is in the output for as long as `from <= now() < until`, which are its last two columns.

use deltaflow_model::{Chunk, CommitTime, EventTime};

use super::schedule::Schedule;
use super::{PhysicalOperator, Pieces};
use crate::arrangement::{Arrangement, Picks};

/// The operator's second input is the clock, which makes it step at every tick.
pub(super) struct TemporalOperator(Schedule);

impl TemporalOperator {
    pub(super) fn new(schedule: &Arrangement, now: CommitTime) -> Self {
        Self(Schedule::new(schedule, now))
    }
}

impl PhysicalOperator for TemporalOperator {
    fn step(&mut self, now: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let due = self.0.release(now);
        if changes[0].is_empty() {
            return due;
        }
        let changes = Chunk::concat(&changes[0]);
        // Schedule an insertion at each row's start and a retraction at its end, where those lie in the future.
        let mut later = Picks::with_capacity(changes.len());
        let mut times = Vec::with_capacity(changes.len());
        for (row, ((start, end), &diff)) in lifetimes(&changes).zip(changes.diffs()).enumerate() {
            for (time, diff) in [(start, diff), (end, -diff)] {
                if start < end && now < time && time != CommitTime::END && diff != 0 {
                    later.push(row, diff);
                    times.push(time.0 as i64);
                }
            }
        }
        self.0.add(now, &later.gather(&without_bounds(&changes)), times);
        Box::new(due.chain([visible(&changes, now)]))
    }
}

/// The rows that pass the filter at `now`, without their bounds.
pub(super) fn visible(rows: &Chunk, now: CommitTime) -> Chunk {
    let is_visible: Vec<bool> = lifetimes(rows).map(|(start, end)| start <= now && now < end).collect();
    without_bounds(rows).filter(|row| is_visible[row])
}

/// For each row, the first time at which it passes the filter, and the first at which it no longer does.
fn lifetimes(rows: &Chunk) -> impl Iterator<Item = (CommitTime, CommitTime)> {
    let reached = |&bound: &i64| if bound == i64::MAX { CommitTime::END } else { EventTime(bound).reached_at() };
    let [from, until] = [2, 1].map(|back| rows.column(rows.width() - back).words().iter().map(reached));
    from.zip(until)
}

fn without_bounds(rows: &Chunk) -> Chunk {
    rows.project(0..rows.width() - 2)
}
