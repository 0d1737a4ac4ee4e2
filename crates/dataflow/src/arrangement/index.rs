//! Finds the rows of a rank within a page, in about three bytes a key.
//!
//! A key is looked for in every run and is in few of them, so the usual answer is "not here". That takes one load:
//! the page's span of ranks is cut into slots, most of them empty, and a bitmap says which. The index is exact, and
//! stays in memory when the page's rows go to disk, so a key that isn't there never costs a read.

use std::ops::Range;

use deltaflow_model::PackedWords;
use serde::{Deserialize, Serialize};

use super::format::Rank;

const SLOTS_PER_RANK: usize = 6;
const SLOTS_PER_BLOCK: u64 = 48;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Index {
    first: Rank,
    pub(super) last: Rank,
    /// A slot spans two to the power of this many ranks.
    shift: u32,
    /// Followed by an empty one. In each, a bit for each occupied slot, and above those, how many ranks come before.
    blocks: Box<[u64]>,
    /// For each distinct rank, how far it lies into its block.
    offsets: PackedWords,
    /// For each distinct rank and for the end, how many rows before it repeat a rank. Often these are all zero.
    repeats: PackedWords,
}

impl Index {
    /// From the rank of each row, of which there is at least one and fewer than 2^16.
    pub(super) fn new(ranks: &[Rank]) -> Self {
        // Every row is written down and only the first of a rank is kept, which has no branch to mispredict.
        let (mut starts, mut distinct) = (vec![0; ranks.len() + 1], 1);
        for (row, pair) in (1..).zip(ranks.windows(2)) {
            starts[distinct] = row;
            distinct += usize::from(pair[0] != pair[1]);
        }
        starts[distinct] = ranks.len();

        let (first, last) = (ranks[0], ranks[ranks.len() - 1]);
        let shift = ((last - first) as usize / (SLOTS_PER_RANK * distinct)).max(1).ilog2();
        let mut blocks = vec![0; locate(last - first, shift).block + 2];
        let mut offsets = vec![0; distinct];
        for (offset, &row) in offsets.iter_mut().zip(&starts) {
            let place = locate(ranks[row] - first, shift);
            blocks[place.block] = (blocks[place.block] | place.bit) + (1 << SLOTS_PER_BLOCK);
            *offset = place.offset;
        }
        let mut before = 0;
        for block in &mut blocks {
            (*block, before) = (occupied(*block) | before << SLOTS_PER_BLOCK, before + (*block >> SLOTS_PER_BLOCK));
        }
        let repeats: Vec<i64> = starts[..=distinct].iter().zip(0..).map(|(&row, index)| row as i64 - index).collect();
        let (offsets, repeats) = (PackedWords::new(&offsets), PackedWords::new(&repeats));
        Self { first, last, shift, blocks: blocks.into(), offsets, repeats }
    }

    /// Whether `rank`, which must not be past the last, is worth looking for.
    #[inline]
    pub(super) fn may_hold(&self, rank: Rank) -> bool {
        let place = locate(rank.saturating_sub(self.first), self.shift);
        self.blocks[place.block] & place.bit != 0
    }

    /// Loads what [`find`](Self::find) will need. It has no branches, so in a loop the cache misses overlap.
    #[inline]
    pub(super) fn warm(&self, rank: Rank) -> i64 {
        let index = self.first_candidate(&locate(rank.saturating_sub(self.first), self.shift));
        self.offsets.get(index) ^ self.repeats.get(index)
    }

    /// The rows of `rank`, which must not be past the last. If there are none, the range says where they would be.
    #[inline]
    pub(super) fn find(&self, rank: Rank) -> Range<usize> {
        let Some(distance) = rank.checked_sub(self.first) else { return 0..0 };
        let place = locate(distance, self.shift);
        let (mut index, end) = (self.first_candidate(&place), ranks_before(self.blocks[place.block + 1]));
        while index < end && self.offsets.get(index) < place.offset {
            index += 1;
        }
        let is_here = index < end && self.offsets.get(index) == place.offset;
        self.start_of(index)..self.start_of(index + usize::from(is_here))
    }

    pub(super) fn rank_at(&self, row: usize) -> Rank {
        let block = self.blocks.partition_point(|&block| self.start_of(ranks_before(block)) <= row) - 1;
        let index = (ranks_before(self.blocks[block])..).find(|&index| self.start_of(index + 1) > row);
        let offset = self.offsets.get(index.expect("the row is in the page")) as u64;
        self.first + (((block as u64 * SLOTS_PER_BLOCK) << self.shift) + offset) as Rank
    }

    pub(super) fn heap_bytes(&self) -> usize {
        size_of_val(&*self.blocks) + self.offsets.heap_bytes() + self.repeats.heap_bytes()
    }

    /// Each occupied slot before `place` holds at least one rank.
    #[inline]
    fn first_candidate(&self, place: &Place) -> usize {
        let block = self.blocks[place.block];
        ranks_before(block) + (block & (place.bit - 1)).count_ones() as usize
    }

    #[inline]
    fn start_of(&self, index: usize) -> usize {
        index + self.repeats.get(index) as usize
    }
}

struct Place {
    block: usize,
    bit: u64,
    offset: i64,
}

#[inline]
fn locate(distance: Rank, shift: u32) -> Place {
    let slot = u64::from(distance) >> shift;
    let block = slot / SLOTS_PER_BLOCK;
    let offset = u64::from(distance) - ((block * SLOTS_PER_BLOCK) << shift);
    Place { block: block as usize, bit: 1 << (slot % SLOTS_PER_BLOCK), offset: offset as i64 }
}

fn occupied(block: u64) -> u64 {
    block & ((1 << SLOTS_PER_BLOCK) - 1)
}

#[inline]
fn ranks_before(block: u64) -> usize {
    (block >> SLOTS_PER_BLOCK) as usize
}
