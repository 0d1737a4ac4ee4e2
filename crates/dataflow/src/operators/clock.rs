//! Appends the current time to each row, for uses of `now()` whose effect on a row cannot be scheduled in advance.
//!
//! This is the only operator whose work grows with the rows that it holds: when the time advances, they all change.

use deltaflow_model::{Chunk, CommitTime};
use deltaflow_state::Arrangement;

use super::{PhysicalOperator, Pieces};

/// The operator's second input is the clock, which makes it step at every tick.
pub(super) struct ClockOperator {
    /// The input rows, without the time.
    rows: Arrangement,
    /// The time is rounded down to a multiple of this.
    grain_ms: u64,
    /// The rounded time that the output currently shows.
    shown: CommitTime,
}

impl ClockOperator {
    pub(super) fn new(rows: &Arrangement, grain_ms: u64, now: CommitTime) -> Self {
        Self { rows: rows.clone(), grain_ms, shown: reading(now, grain_ms) }
    }
}

impl PhysicalOperator for ClockOperator {
    fn step(&mut self, now: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let new = reading(now, self.grain_ms);
        let old = std::mem::replace(&mut self.shown, new);
        let held = (old != new).then(|| self.rows.latest().scan()).into_iter().flatten();
        let moved = held.map(move |rows| Chunk::concat(&[beside(&rows, new), beside(&rows, old).negate()]));
        let changes = (!changes[0].is_empty()).then(|| self.rows.apply(now, &Chunk::concat(&changes[0])));
        Box::new(moved.chain(changes.map(|rows| beside(&rows, new))))
    }
}

/// Rounds `now` down to a multiple of `grain_ms`.
pub(super) fn reading(now: CommitTime, grain_ms: u64) -> CommitTime {
    CommitTime(now.0 - now.0 % grain_ms)
}

/// Appends `time` to each row, as a timestamp.
pub(super) fn beside(rows: &Chunk, time: CommitTime) -> Chunk {
    rows.with_columns([rows.columns(), &[vec![time.as_event_time().0; rows.len()].into()]].concat())
}
