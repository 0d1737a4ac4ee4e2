//! Passes a row on when its first copy comes, and takes it back when its last one goes.

use deltaflow_model::{Chunk, CommitTime, Diff};

use super::{Operator, Pieces, Preparation, first_input, one};
use crate::arrangement::{Arrangement, Picks};

/// Holds every row, keyed by all its columns, with its number of copies as its diff.
pub(super) struct Distinct(pub(super) Arrangement);

impl Operator for Distinct {
    fn step(&mut self, time: CommitTime, changes: Vec<Vec<Chunk>>) -> Pieces {
        let (format, before) = (self.0.format(), self.0.latest());
        let changes = format.sort(&first_input(&changes));
        self.0.insert(time, &changes);

        // The changes are consolidated, so each is a group of its own.
        let changes = format.groups(changes);
        let mut output = Picks::with_capacity(changes.len());
        for (row, (held, &diff)) in before.count(&changes).into_iter().zip(changes.rows.diffs()).enumerate() {
            output.push(row, Diff::from(held + diff > 0) - Diff::from(held > 0));
        }
        one(output.gather(&changes.rows))
    }

    /// A row that is common costs one update from each worker, however often it comes.
    fn preparation(&self) -> Preparation {
        Box::new(|rows| rows.consolidate())
    }
}

pub(super) fn content(counts: &Chunk) -> Chunk {
    let rows = counts.consolidate();
    rows.with_diffs(vec![1; rows.len()])
}
