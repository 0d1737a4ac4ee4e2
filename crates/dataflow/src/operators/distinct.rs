//! `DISTINCT`: emits a row when its first copy arrives, and retracts it when its last copy leaves.

use deltaflow_model::{Chunk, CommitTime, Layout};
use deltaflow_state::StateFormat;

use super::sum::{self, SumOperator};
use super::{PhysicalOperator, Pieces, Preparation, first_input, one};

/// Counts the copies of each row.
pub(super) struct DistinctOperator(pub(super) SumOperator);

/// The format of the state: each distinct row, followed by its count.
pub(super) fn format(layouts: &[Layout]) -> StateFormat {
    sum::format(&[layouts, &[Layout::Word]].concat(), layouts.len())
}

impl PhysicalOperator for DistinctOperator {
    fn step(&mut self, time: CommitTime, counts: Vec<Vec<Chunk>>) -> Pieces {
        let counts = first_input(&counts);
        let last = counts.width() - 1;
        one(self.0.add(time, &counts, |groups| {
            let is_there = |id: u32| groups.records.word(id, last) > 0;
            let flipped = (groups.first_old..).zip(&groups.ids).filter(|&(old, &new)| is_there(old) != is_there(new));
            let mut ids = Vec::with_capacity(groups.ids.len());
            ids.extend(flipped.map(|(_, &id)| id));
            let diffs = ids.iter().map(|&id| if is_there(id) { 1 } else { -1 }).collect();
            Chunk::new(groups.records.columns(last, &ids), diffs)
        }))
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
