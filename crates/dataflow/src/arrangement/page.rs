//! About a thousand sorted rows, packed, behind an index of their ranks.

use std::ops::Range;

use deltaflow_model::{Chunk, Packed};
use serde::{Deserialize, Serialize};

use super::format::{Rank, Sorted};

pub(super) const PAGE_ROWS: usize = 1024;

/// The unit in which a [`Run`](super::Run) is merged and saved.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    pub(super) rows: Packed,
    /// The distinct ranks, rising.
    ranks: Box<[Rank]>,
    /// Where each rank's rows begin, and where the last one's end.
    starts: Box<[u16]>,
    directory: Directory,
}

/// Divides the page's span of ranks into slots, most of them empty, and says which are not.
///
/// A key is looked for in every run and is in few of them, so the usual answer is "no", which takes one load.
#[derive(Debug, Serialize, Deserialize)]
struct Directory {
    first: Rank,
    shift: u32,
    blocks: Box<[Block]>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Block {
    occupied: u32,
    ranks_before: u32,
}

const SLOTS_PER_RANK: usize = 8;
const SLOTS_PER_BLOCK: u32 = u32::BITS;

impl Page {
    /// There must be at least one row, and no more than a page holds.
    pub(super) fn new(ranks: &[Rank], rows: &Chunk) -> Self {
        let begins = |row: &usize| *row == 0 || ranks[*row] != ranks[row - 1];
        let starts: Box<[u16]> = (0..ranks.len()).filter(begins).chain([ranks.len()]).map(|row| row as u16).collect();
        let ranks: Box<[Rank]> = starts[..starts.len() - 1].iter().map(|&row| ranks[usize::from(row)]).collect();
        Self { rows: Packed::new(rows), directory: Directory::new(&ranks), ranks, starts }
    }

    pub(super) fn len(&self) -> usize {
        self.rows.len()
    }

    pub(super) fn last_rank(&self) -> Rank {
        self.ranks[self.ranks.len() - 1]
    }

    pub(super) fn rank_at(&self, row: usize) -> Rank {
        self.ranks[self.starts.partition_point(|&start| usize::from(start) <= row) - 1]
    }

    /// The rows of `rank`, which must not be past the last.
    #[inline]
    pub(super) fn find(&self, rank: Rank) -> Option<Range<usize>> {
        let mut index = self.directory.search_from(rank)?;
        while self.ranks[index] < rank {
            index += 1;
        }
        (self.ranks[index] == rank).then(|| self.starts[index].into()..self.starts[index + 1].into())
    }

    pub(super) fn unpack(&self) -> Sorted {
        // Marks where each rank begins and carries it forward, which has no branch to mispredict.
        let mut ranks = vec![0; self.len()];
        self.ranks.iter().zip(&self.starts).for_each(|(&rank, &start)| ranks[usize::from(start)] = rank);
        let mut current = 0;
        for rank in &mut ranks {
            current = current.max(*rank);
            *rank = current;
        }
        Sorted { ranks, rows: self.rows.unpack() }
    }

    pub(super) fn heap_bytes(&self) -> usize {
        let index = size_of_val(&*self.ranks) + size_of_val(&*self.starts) + size_of_val(&*self.directory.blocks);
        size_of::<Self>() + self.rows.heap_bytes() + index
    }
}

impl Directory {
    fn new(ranks: &[Rank]) -> Self {
        let (first, span) = (ranks[0], ranks[ranks.len() - 1] - ranks[0]);
        let shift = (span as usize / (SLOTS_PER_RANK * ranks.len())).max(1).ilog2();
        let mut blocks = vec![Block::default(); ((span >> shift) / SLOTS_PER_BLOCK) as usize + 1];
        for (index, rank) in ranks.iter().enumerate().rev() {
            let slot = (rank - first) >> shift;
            let block = &mut blocks[(slot / SLOTS_PER_BLOCK) as usize];
            block.occupied |= 1 << (slot % SLOTS_PER_BLOCK);
            block.ranks_before = index as u32;
        }
        Self { first, shift, blocks: blocks.into() }
    }

    /// A position at or shortly before that of `rank`, unless it is surely absent.
    #[inline]
    fn search_from(&self, rank: Rank) -> Option<usize> {
        let slot = rank.checked_sub(self.first)? >> self.shift;
        let (block, bit) = (self.blocks[(slot / SLOTS_PER_BLOCK) as usize], 1 << (slot % SLOTS_PER_BLOCK));
        (block.occupied & bit != 0).then(|| (block.ranks_before + (block.occupied & (bit - 1)).count_ones()) as usize)
    }
}
