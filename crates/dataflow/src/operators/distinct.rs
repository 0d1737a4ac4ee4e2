//! Passes a row on when its first copy comes, and takes it back when its last one goes.

use deltaflow_model::{Chunk, CommitTime, Layout};

use super::sum::{self, SumOperator};
use super::{PhysicalOperator, Pieces, Preparation, first_input, one};
use crate::arrangement::{Picks, RunFormat};

/// Counts the copies of each row.
pub(super) struct DistinctOperator(pub(super) SumOperator);

pub(super) fn format(layouts: &[Layout]) -> RunFormat {
    sum::format(&[layouts, &[Layout::Word]].concat(), layouts.len())
}

impl PhysicalOperator for DistinctOperator {
    fn step(&mut self, time: CommitTime, counts: Vec<Vec<Chunk>>) -> Pieces {
        let [old, new] = self.0.add(time, &first_input(&counts));
        let last = new.width() - 1;
        let mut output = Picks::with_capacity(new.len());
        for (row, (&was, &is)) in old.column(last).words().iter().zip(new.column(last).words()).enumerate() {
            output.push(row, i64::from(is > 0) - i64::from(was * old.diffs()[row] > 0));
        }
        one(output.gather(&content(&new)))
    }

    /// A row that is common costs one update from each worker, however often it comes.
    fn preparation(&self) -> Preparation {
        self.0.preparation()
    }
}

pub(super) fn content(counts: &Chunk) -> Chunk {
    counts.project(0..counts.width() - 1)
}
