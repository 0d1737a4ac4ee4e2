//! Finds the rows of a rank within a page, in one to three bytes a key.
//!
//! A key is looked for in every run and is in few of them, so the usual answer is "not here". That takes one load:
//! the page's span of ranks is cut into slots, most of them empty, and a bitmap says which. The index is exact, and
//! stays in memory when the page's rows go to disk, so a key that isn't there never costs a read.

use std::ops::Range;
use std::sync::Arc;

use deltaflow_model::PackedWords;
use serde::{Deserialize, Serialize};

use super::rank::KeyRank;

const SLOTS_PER_RANK: u64 = 6;
/// Ranks that lie no further apart than this get a slot for each value, and then the bitmap says all.
const WIDEST_DENSE_GAP: u64 = 16;
const SLOTS_PER_BLOCK: u64 = 48;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Index {
    pub(super) filter: RankFilter,
    /// For each distinct rank, how far it lies into its block; or nothing, if a slot is one rank.
    offsets: PackedWords,
    /// For each distinct rank and for the end, how many rows before it repeat a rank. Often these are all zero.
    repeats: PackedWords,
}

/// The part of an index that rules most ranks out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RankFilter {
    pub(super) first: KeyRank,
    pub(super) last: KeyRank,
    /// A slot spans two to the power of this many ranks.
    shift: u32,
    /// Followed by an empty one. In each, a bit for each occupied slot, and above those, how many ranks come before.
    blocks: Arc<[u64]>,
}

impl Index {
    /// From the rank of each row, of which there is at least one and fewer than 2^16.
    pub(super) fn new(ranks: &[KeyRank]) -> Self {
        // Every row is written down and only the first of a rank is kept, which has no branch to mispredict.
        let (mut starts, mut distinct) = (vec![0; ranks.len() + 1], 1);
        for (row, pair) in (1..).zip(ranks.windows(2)) {
            starts[distinct] = row;
            distinct += usize::from(pair[0] != pair[1]);
        }
        starts[distinct] = ranks.len() as i64;

        let (first, last) = (ranks[0], ranks[ranks.len() - 1]);
        let gap = last.abs_diff(first) / distinct as u64;
        let shift = if gap <= WIDEST_DENSE_GAP { 0 } else { (gap / SLOTS_PER_RANK).ilog2() };
        let mut blocks = vec![0; SlotAddress::new(last.abs_diff(first), shift).block + 2];
        let mut offsets = vec![0; distinct];
        for (offset, &row) in offsets.iter_mut().zip(&starts) {
            let address = SlotAddress::new(ranks[row as usize].wrapping_sub(first) as u64, shift);
            blocks[address.block] = (blocks[address.block] | address.bit) + (1 << SLOTS_PER_BLOCK);
            *offset = address.offset as i64;
        }
        let mut before = 0;
        for block in &mut blocks {
            (*block, before) = (occupied(*block) | before << SLOTS_PER_BLOCK, before + (*block >> SLOTS_PER_BLOCK));
        }
        starts.iter_mut().zip(0..).for_each(|(start, ordinal)| *start -= ordinal);
        Self {
            filter: RankFilter { first, last, shift, blocks: blocks.into() },
            offsets: PackedWords::new(if shift == 0 { &[] } else { &offsets }),
            repeats: PackedWords::new(if distinct == ranks.len() { &[] } else { &starts[..=distinct] }),
        }
    }

    /// Loads what [`find`](Self::find) will need. It has no branches, so in a loop the cache misses overlap.
    #[inline]
    pub(super) fn warm(&self, rank: KeyRank) -> i64 {
        let ordinal = self.filter.first_candidate(&self.filter.address(rank));
        self.offsets.get(ordinal) ^ self.repeats.get(ordinal)
    }

    /// The rows of `rank`, which must not be past the last. If there are none, the range says where they would be.
    #[inline]
    pub(super) fn find(&self, rank: KeyRank) -> Range<usize> {
        if rank < self.filter.first {
            return 0..0;
        }
        let address = self.filter.address(rank);
        let mut ordinal = self.filter.first_candidate(&address);
        let is_here = if self.filter.shift == 0 {
            self.filter.blocks[address.block] & address.bit != 0
        } else {
            let end = ranks_before(self.filter.blocks[address.block + 1]);
            let offset = |ordinal| self.offsets.get(ordinal) as u64;
            ordinal = gallop(ordinal..end, |ordinal| offset(ordinal) < address.offset);
            ordinal < end && offset(ordinal) == address.offset
        };
        self.start_of(ordinal)..self.start_of(ordinal + usize::from(is_here))
    }

    pub(super) fn rank_of(&self, row: usize) -> KeyRank {
        let mut rank = Vec::new();
        self.unpack(row..row + 1, &mut rank);
        rank[0]
    }

    /// Appends the rank of each of `rows`, of which there is at least one.
    pub(super) fn unpack(&self, rows: Range<usize>, into: &mut Vec<KeyRank>) {
        if self.repeats.is_zero() {
            return self.unpack_distinct(rows, into);
        }
        let distinct = ranks_before(self.filter.blocks[self.filter.blocks.len() - 1]);
        let [first, end] = [rows.start, rows.end - 1].map(|row| bisect(0..distinct, |at| self.start_of(at) <= row));
        let mut ranks = Vec::with_capacity(end - first + 1);
        self.unpack_distinct(first - 1..end, &mut ranks);
        // Marking where each rank begins and adding up the marks has no branch to mispredict.
        let start = into.len();
        into.resize(start + rows.len(), 0);
        (first..end).for_each(|ordinal| into[start + self.start_of(ordinal) - rows.start] = 1);
        into[start..].iter_mut().fold(0, |ordinal, slot| {
            let ordinal = ordinal + *slot as usize;
            *slot = ranks[ordinal];
            ordinal
        });
    }

    pub(super) fn heap_bytes(&self) -> usize {
        size_of_val(&*self.filter.blocks) + self.offsets.heap_bytes() + self.repeats.heap_bytes()
    }

    fn unpack_distinct(&self, ordinals: Range<usize>, into: &mut Vec<KeyRank>) {
        let RankFilter { first, shift, blocks, .. } = &self.filter;
        let first_block = blocks.partition_point(|&block| ranks_before(block) <= ordinals.start) - 1;
        let start = into.len();
        self.offsets.unpack(ordinals.clone(), into);
        let (mut rest, mut ordinal) = (&mut into[start..], ordinals.start);
        for block in first_block.. {
            let base = first.wrapping_add_unsigned((block as u64 * SLOTS_PER_BLOCK) << shift);
            let ranks = rest.split_off_mut(..ranks_before(blocks[block + 1]).min(ordinals.end) - ordinal);
            let ranks = ranks.expect("there is room for every rank");
            if *shift == 0 {
                let mut bits = blocks[block];
                (ranks_before(bits)..ordinal).for_each(|_| bits &= bits - 1);
                for rank in ranks.iter_mut() {
                    (*rank, bits) = (base + KeyRank::from(bits.trailing_zeros()), bits & (bits - 1));
                }
            } else {
                ranks.iter_mut().for_each(|offset| *offset = offset.wrapping_add(base));
            }
            ordinal += ranks.len();
            if rest.is_empty() {
                break;
            }
        }
    }

    #[inline]
    fn start_of(&self, ordinal: usize) -> usize {
        ordinal + self.repeats.get(ordinal) as usize
    }
}

impl RankFilter {
    /// Whether `rank`, which must be from the first to the last, is worth looking for.
    #[inline]
    pub(super) fn may_hold(&self, rank: KeyRank) -> bool {
        let address = self.address(rank);
        self.blocks[address.block] & address.bit != 0
    }

    #[inline]
    fn address(&self, rank: KeyRank) -> SlotAddress {
        SlotAddress::new(rank.wrapping_sub(self.first) as u64, self.shift)
    }

    /// Each occupied slot before `address` holds at least one rank.
    #[inline]
    fn first_candidate(&self, address: &SlotAddress) -> usize {
        let block = self.blocks[address.block];
        ranks_before(block) + (block & (address.bit - 1)).count_ones() as usize
    }
}

struct SlotAddress {
    block: usize,
    bit: u64,
    offset: u64,
}

impl SlotAddress {
    #[inline]
    fn new(distance: u64, shift: u32) -> Self {
        let slot = distance >> shift;
        let block = slot / SLOTS_PER_BLOCK;
        let offset = distance - ((block * SLOTS_PER_BLOCK) << shift);
        Self { block: block as usize, bit: 1 << (slot % SLOTS_PER_BLOCK), offset }
    }
}

/// The first of `range` that is not `before`, in a time that grows with how far along it is.
#[inline]
pub(super) fn gallop(range: Range<usize>, before: impl Fn(usize) -> bool) -> usize {
    let (mut start, mut step) = (range.start, 1);
    while start + step <= range.end && before(start + step - 1) {
        (start, step) = (start + step, 2 * step);
    }
    bisect(start..range.end.min(start + step - 1), before)
}

/// The first of a range that is not `before`.
#[inline]
pub(super) fn bisect(Range { mut start, mut end }: Range<usize>, before: impl Fn(usize) -> bool) -> usize {
    while start < end {
        let middle = start.midpoint(end);
        if before(middle) { start = middle + 1 } else { end = middle }
    }
    start
}

fn occupied(block: u64) -> u64 {
    block & ((1 << SLOTS_PER_BLOCK) - 1)
}

#[inline]
fn ranks_before(block: u64) -> usize {
    (block >> SLOTS_PER_BLOCK) as usize
}
