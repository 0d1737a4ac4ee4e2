//! The temporal filter: a row is in the output for as long as `from <= now() < until`, which are its last two columns.

mod swept;

use std::ops::Range;

use deltaflow_model::{Chunk, CommitTime, EventTime};
use deltaflow_state::{Arrangement, ArrangementReader, Picks};

pub(super) use self::swept::SweptTemporalOperator;
use super::schedule::{Schedule, due};
use super::{PhysicalOperator, Pieces};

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
        let (later, times) = changes_due(&changes, now.next()..CommitTime::END);
        self.0.add(now, &later, times);
        Box::new(due.chain([visible(&changes, now)]))
    }
}

/// A temporal filter that reads the schedule of a longer one ahead of time, instead of keeping its own.
///
/// The schedule of a 15-minute window holds the retraction of a row from 09:00 until 09:15. A 5-minute window, whose
/// rows leave 10 minutes sooner, finds it there at 09:05.
///
/// The operator's second input is the clock and the longer filter, whose progress tells when its schedule can be read.
pub(super) struct SharedTemporalOperator {
    schedule: ArrangementReader,
    sooner_ms: u64,
    /// Changes that are due here by this time have been released.
    released: CommitTime,
}

impl SharedTemporalOperator {
    pub(super) fn new(schedule: &Arrangement, sooner_ms: u64, now: CommitTime) -> Self {
        Self { schedule: schedule.reader(now), sooner_ms, released: now }
    }
}

impl PhysicalOperator for SharedTemporalOperator {
    fn step(&mut self, now: CommitTime, mut changes: Vec<Vec<Chunk>>) -> Pieces {
        let arrived = changes.swap_remove(0).into_iter().map(move |rows| visible(&rows, now));
        if now <= self.released {
            return Box::new(arrived);
        }
        // The rows that arrive now are filtered as of now, so only the earlier rows' scheduled changes are wanted.
        let later = |time: CommitTime| CommitTime(time.0.saturating_add(self.sooner_ms));
        let due = due(&self.schedule.before(now), later(self.released.next()), later(now));
        self.released = now;
        Box::new(due.chain(arrived))
    }

    fn release_inputs(&mut self) {
        self.schedule.detach();
    }

    fn advance_to(&mut self, frontier: CommitTime) {
        // Merges drop the changes that were due before a reader's time. After a leap of the clock, those may include
        // some that have yet to be released here.
        self.schedule.advance_to(frontier.min(self.released.next()));
    }
}

/// The rows that pass the filter at `now`, without their bounds.
pub(super) fn visible(rows: &Chunk, now: CommitTime) -> Chunk {
    let is_visible: Vec<bool> = lifetimes(rows).map(|(start, end)| start <= now && now < end).collect();
    without_bounds(rows).filter(|row| is_visible[row])
}

/// The insertions at the starts of `rows` and the retractions at their ends that fall among these `times`, and the time of each.
fn changes_due(rows: &Chunk, times: Range<CommitTime>) -> (Chunk, Vec<i64>) {
    let mut changes = Picks::with_capacity(rows.len());
    let mut due = Vec::with_capacity(rows.len());
    for (row, ((start, end), &diff)) in lifetimes(rows).zip(rows.diffs()).enumerate() {
        for (time, diff) in [(start, diff), (end, -diff)] {
            if start < end && times.contains(&time) && diff != 0 {
                changes.push(row, diff);
                due.push(time.0 as i64);
            }
        }
    }
    (changes.gather(&without_bounds(rows)), due)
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

#[cfg(test)]
mod tests {
    use deltaflow_model::{Layout, diffs};

    use super::*;
    use deltaflow_state::{MemoryBudget, StateFormat};

    #[test]
    fn a_shorter_window_misses_no_retraction_when_the_clock_leaps() {
        let format = StateFormat::schedule(&[Layout::Word]);
        let schedule = Arrangement::new(format, &MemoryBudget::unbounded(), CommitTime(0));
        let mut longer = TemporalOperator::new(&schedule, CommitTime(0));
        let mut shorter = SharedTemporalOperator::new(&schedule, 500, CommitTime(0));
        let total = |operator: &mut dyn PhysicalOperator, now: u64, until_ms: i64| -> i64 {
            let columns = [now as i64, i64::MIN, 1000 * until_ms].map(|word| vec![word].into());
            let changes = vec![vec![Chunk::new(columns.into(), vec![1])], Vec::new()];
            operator.step(CommitTime(now), changes).map(|piece| diffs::sum(piece.diffs())).sum()
        };
        let mut visible = 0;
        for now in 1..100 {
            total(&mut longer, now, 1000);
            visible += total(&mut shorter, now, 500);
        }
        assert_eq!(visible, 99);

        // The longer window has passed the leap when the shorter one lets the earlier runs merge.
        total(&mut longer, 5000, 9000);
        shorter.advance_to(CommitTime(5000));
        assert_eq!(visible + total(&mut shorter, 5000, 8500), 1);
    }
}
