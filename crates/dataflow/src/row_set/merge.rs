//! Adds up sorted runs, holding one block of each at a time.

use std::collections::VecDeque;
use std::sync::Arc;

use deltaflow_model::{Chunk, RowOrder, SortKey};

use super::run::{RowBlock, SortedRun};
use super::sort_and_sum;

/// The disk is asked for a block this many blocks before it is needed.
const BLOCKS_READ_AHEAD: usize = 4;

/// A run that is added to a sum, or subtracted from it.
#[derive(Clone, Debug)]
pub(super) struct SignedRun {
    pub(super) run: Arc<SortedRun>,
    pub(super) is_negated: bool,
}

/// Yields the sum of some runs in sorted order. A chunk is empty if all its rows cancelled, so that each step is short.
pub(super) struct RunMerge {
    inputs: Vec<MergeInput>,
    order: Vec<SortKey>,
}

/// The rest of one run. It holds the blocks and not the run, so that a block that nobody shares is freed once read.
struct MergeInput {
    unread: VecDeque<Arc<RowBlock>>,
    is_negated: bool,
    /// The block that is being read, and how many of its rows have been taken.
    current: Option<(Chunk, usize)>,
}

impl SignedRun {
    pub(super) fn checksum(&self) -> u64 {
        if self.is_negated { self.run.checksum().wrapping_neg() } else { self.run.checksum() }
    }
}

impl From<Arc<SortedRun>> for SignedRun {
    fn from(run: Arc<SortedRun>) -> Self {
        Self { run, is_negated: false }
    }
}

impl RunMerge {
    /// Merges `runs`, which are sorted by `order` and then by all their columns.
    pub(super) fn new(runs: Vec<SignedRun>, order: &[SortKey]) -> Self {
        let input = |SignedRun { run, is_negated }| MergeInput {
            unread: run.blocks().iter().cloned().collect(),
            is_negated,
            current: None,
        };
        Self { inputs: runs.into_iter().map(input).collect(), order: order.to_vec() }
    }
}

impl Iterator for RunMerge {
    type Item = Chunk;

    /// Sums the rows up to the earliest end of a current block, since no unread block can have any of those.
    ///
    /// For example, if the current blocks are `[a c e]` and `[b c d]`, this yields `[a b c d]`. The first input keeps
    /// `e`, and the second goes on to its next block.
    fn next(&mut self) -> Option<Chunk> {
        self.inputs.retain_mut(MergeInput::refill);
        let blocks = Vec::from_iter(self.inputs.iter().filter_map(|input| input.current.as_ref()));
        let keys = SortKey::total(&self.order, blocks.first()?.0.width());
        let by_last_row =
            |this: &&Chunk, that: &&Chunk| RowOrder::new(this, that, &keys).compare(this.len() - 1, that.len() - 1);
        let bound = blocks.iter().map(|(rows, _)| rows).min_by(by_last_row)?;

        // Find by binary search how many rows of each block are no later than the bound's last row.
        let end_of = |(rows, taken): &&(Chunk, usize)| {
            let order = RowOrder::new(rows, bound, &keys);
            let mut range = *taken..rows.len();
            while !range.is_empty() {
                let middle = range.start.midpoint(range.end);
                let is_within = order.compare(middle, bound.len() - 1).is_le();
                range = if is_within { middle + 1..range.end } else { range.start..middle };
            }
            range.start
        };
        let ends = Vec::from_iter(blocks.iter().map(end_of));
        let slices = blocks.iter().zip(&ends).map(|((rows, taken), &end)| (rows, *taken..end));
        let slices = slices.filter(|(_, range)| !range.is_empty());
        let rows = Chunk::concat_slices(slices.clone());
        let rows = if slices.count() == 1 { rows } else { sort_and_sum(&rows, &self.order) };

        for (input, end) in self.inputs.iter_mut().zip(ends) {
            input.current = input.current.take().filter(|(rows, _)| end < rows.len()).map(|(rows, _)| (rows, end));
        }
        Some(rows)
    }
}

impl MergeInput {
    /// Unpacks the next block if the last is used up, and says whether the input has any rows left.
    fn refill(&mut self) -> bool {
        if self.current.is_none()
            && let Some(block) = self.unread.pop_front()
        {
            self.unread.get(BLOCKS_READ_AHEAD - 1).inspect(|ahead| ahead.prefetch());
            let rows = block.unpack();
            self.current = Some((if self.is_negated { rows.negate() } else { rows }, 0));
        }
        self.current.is_some()
    }
}
