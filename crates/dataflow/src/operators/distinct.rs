//! `DISTINCT`: emits a row when its first copy arrives, and retracts it when its last copy leaves.

use deltaflow_model::{Chunk, CommitTime, Layout};

use super::sum::{self, SumOperator};
use super::{PhysicalOperator, Pieces, Preparation, first_input, one};
use crate::arrangement::{Picks, RunFormat};

/// Counts the copies of each row.
pub(super) struct DistinctOperator(pub(super) SumOperator);

/// The format of the state: each distinct row, followed by its count.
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

    /// Counts are summed before they are routed, so a frequent row costs one update from each worker.
    fn preparation(&self) -> Preparation {
        self.0.preparation()
    }

    fn combination(&self) -> Option<Preparation> {
        self.0.combination()
    }
}

/// The output rows that some rows of the state stand for.
pub(super) fn content(counts: &Chunk) -> Chunk {
    counts.project(0..counts.width() - 1)
}
