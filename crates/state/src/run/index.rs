//! Finds the rows of a rank within a page, using one to five bytes per key.
//!
//! The page's span of ranks is divided into equal *slots*, most of them empty, and a bitmap says which are occupied.
//! Slots are grouped into *blocks* of one word each. The index is exact, and the bitmap alone rules out most absent
//! ranks.
//!
//! The *ordinal* of a rank is its position among the page's distinct ranks. For example, four rows with the ranks 100,
//! 100, 103 and 160 get slots that are two ranks wide, all in block 0:
//!
//! ```text
//! ordinal      0     1     2    end
//! rank       100   103   160
//! slot         0     1    30           the bits that are set in block 0
//! offset       0     3    60           the rank, less the block's first possible rank
//! repeats      0     1     1     1     ordinal + repeats = the rank's first row
//! ```
//!
//! Rank 120 falls in slot 10, which is empty, so the bitmap alone rules it out. Rank 103 falls in slot 1. One occupied
//! slot precedes that, so the search starts at ordinal 1, whose offset matches, and its rows are `1 + 1..2 + 1`. Rank
//! 102 also falls in slot 1, but no offset matches it.
//!
//! Where ranks are dense and most have a row or two, the repeats would be most of the index. Such a page has
//! [marks](super::starts) in their place.

use std::ops::Range;

use deltaflow_model::{PackedWords, prefetch};
use serde::{Deserialize, Serialize};

use crate::format::rank::KeyRank;
use crate::run::starts::RankStarts;

/// How many lookups are prefetched together. What they need must fit in the CPU's second-level cache.
pub(crate) const LOOKUPS_AT_ONCE: usize = 512;
/// A sparse page has at least about this many slots per distinct rank, so that most slots are empty.
const SLOTS_PER_RANK: u64 = 6;
/// If ranks are on average no further apart than this, each value gets its own slot, and the bitmap alone is exact.
const WIDEST_DENSE_GAP: u64 = 16;
/// The low bits of a block that form its bitmap. The other 16 bits hold a count of ranks.
pub(super) const SLOTS_PER_BLOCK: u64 = 48;
/// Marks are slower to search than repeats, so a page has them only if they are this many times smaller.
const MIN_GAIN_OF_MARKS: usize = 3;

/// Maps a rank to its rows in one page, and a row to its rank.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Index {
    /// The least rank in the page.
    first: KeyRank,
    /// A slot spans two to the power of this many ranks.
    shift: u32,
    /// Each block has a bit per occupied slot and, above those bits, the number of distinct ranks in earlier blocks. An
    /// empty block follows the last one, and so holds the total.
    blocks: Box<[u64]>,
    /// By ordinal, the distance of the rank from the start of its block. It is empty if a slot is one rank wide.
    offsets: PackedWords,
    /// By ordinal, and once more for the end, how many earlier rows repeat a rank. It is empty if no rank repeats, or
    /// if there are marks.
    repeats: PackedWords,
    marks: Option<RankStarts>,
}

impl Index {
    /// Takes the ascending rank of each row. There must be at least one row, and fewer than 2^16.
    pub(crate) fn new(ranks: &[KeyRank]) -> Self {
        debug_assert!((1..1 << 16).contains(&ranks.len()), "a block can count the rows");
        debug_assert!(ranks.is_sorted(), "a page's ranks ascend");

        // Every row is written to `starts`, but `distinct` advances only at a new rank, which avoids a branch that
        // would be mispredicted.
        let mut starts = vec![0; ranks.len() + 1];
        let mut distinct = 1;
        for (row, pair) in (1..).zip(ranks.windows(2)) {
            starts[distinct] = row;
            distinct += usize::from(pair[0] != pair[1]);
        }
        starts[distinct] = ranks.len() as i64;
        starts.truncate(distinct + 1);
        let ranks = Vec::from_iter(starts[..distinct].iter().map(|&row| ranks[row as usize]));
        let rows = starts[distinct] as usize;

        // Choose the width of a slot from the average gap between ranks.
        let first = ranks[0];
        let last = ranks[ranks.len() - 1];
        let gap = last.abs_diff(first) / distinct as u64;
        let shift = if gap <= WIDEST_DENSE_GAP { 0 } else { (gap / SLOTS_PER_RANK).ilog2() };
        // Mark each rank's slot, and for now count in the high bits of each block its own ranks.
        let mut blocks = vec![0; SlotAddress::new(last.abs_diff(first), shift).block + 2];
        let mut offsets = vec![0; distinct];
        for (offset, rank) in offsets.iter_mut().zip(&ranks) {
            let address = SlotAddress::new(rank.wrapping_sub(first) as u64, shift);
            blocks[address.block] = (blocks[address.block] | address.bit) + (1 << SLOTS_PER_BLOCK);
            *offset = address.offset as i64;
        }
        // Replace each block's own count with the total of the blocks before it.
        let mut before = 0;
        for block in &mut blocks {
            (*block, before) = (occupied(*block) | before << SLOTS_PER_BLOCK, before + (*block >> SLOTS_PER_BLOCK));
        }
        debug_assert_eq!(before as usize, distinct, "every distinct rank is in a block");
        let repeat_bytes = distinct * (usize::BITS - (rows - distinct).leading_zeros()) as usize / 8;
        let has_marks = shift == 0 && repeat_bytes > MIN_GAIN_OF_MARKS * RankStarts::bytes_for(rows);
        let marks = has_marks.then(|| RankStarts::new(&starts));
        // Subtracting the ordinal from each start leaves the number of repeats, which packs into fewer bits.
        starts.iter_mut().zip(0..).for_each(|(start, ordinal)| *start -= ordinal);
        Self {
            first,
            shift,
            blocks: blocks.into(),
            offsets: PackedWords::new(if shift == 0 { &[] } else { &offsets }),
            repeats: PackedWords::new(if rows > distinct && !has_marks { &starts } else { &[] }),
            marks,
        }
    }

    /// The number of distinct ranks.
    pub(crate) fn distinct(&self) -> usize {
        ranks_before(self.blocks[self.blocks.len() - 1])
    }

    /// The distinct ranks, in ascending order.
    pub(crate) fn distinct_ranks(&self) -> Vec<KeyRank> {
        let mut ranks = Vec::with_capacity(self.distinct());
        self.unpack_distinct(0..self.distinct(), &mut ranks);
        ranks
    }

    /// Whether the slot of `rank` is occupied. The rank must lie between the page's first and last.
    #[inline]
    pub(crate) fn may_hold(&self, rank: KeyRank) -> bool {
        let address = self.address(rank);
        self.blocks[address.block] & address.bit != 0
    }

    /// Prefetches the first blocks, which are all that a page of a few hundred ranks has.
    #[inline]
    pub(crate) fn prefetch_first_blocks(&self) {
        deltaflow_model::prefetch_start(&self.blocks);
    }

    /// Prefetches the block of `rank`, and the next one.
    #[inline(always)]
    pub(crate) fn prefetch_block(&self, rank: KeyRank) {
        let block = self.address(rank).block;
        prefetch(&self.blocks[block..block + 2]);
    }

    /// Reads the block of `rank`, and prefetches what else [`find`](Self::find) will need.
    #[inline(always)]
    pub(crate) fn prefetch_entry(&self, rank: KeyRank) {
        let ordinal = self.first_candidate(&self.address(rank));
        self.offsets.prefetch(ordinal..ordinal + 2);
        match &self.marks {
            Some(marks) => marks.prefetch(ordinal, self.distinct()),
            None => self.repeats.prefetch(ordinal..ordinal + 2),
        }
    }

    /// Returns the rows of `rank`, which must not exceed the page's last rank. If there are none, the empty range says
    /// where they would be.
    #[inline]
    pub(crate) fn find(&self, rank: KeyRank) -> Range<usize> {
        if rank < self.first {
            return 0..0;
        }
        let address = self.address(rank);
        let mut ordinal = self.first_candidate(&address);
        let is_here = if self.shift == 0 {
            self.blocks[address.block] & address.bit != 0
        } else {
            // Earlier slots may hold several ranks each, so `ordinal` is a lower bound. Search on through this block's
            // offsets.
            let end = ranks_before(self.blocks[address.block + 1]);
            let offset = |ordinal| self.offsets.get(ordinal) as u64;
            ordinal = gallop(ordinal..end, |ordinal| offset(ordinal) < address.offset);
            ordinal < end && offset(ordinal) == address.offset
        };
        match &self.marks {
            Some(marks) => marks.rows_of(ordinal, is_here, self.distinct()),
            None => self.start_of(ordinal)..self.start_of(ordinal + usize::from(is_here)),
        }
    }

    /// The rank of one row.
    pub(crate) fn rank_of(&self, row: usize) -> KeyRank {
        let mut rank = Vec::new();
        self.unpack(row..row + 1, &mut rank);
        rank[0]
    }

    /// Appends the rank of each of `rows`, which must not be empty.
    pub(crate) fn unpack(&self, rows: Range<usize>, into: &mut Vec<KeyRank>) {
        debug_assert!(!rows.is_empty(), "there is a row to unpack");
        if let Some(marks) = &self.marks {
            let ordinals = marks.ordinal_of(rows.start)..marks.ordinal_of(rows.end - 1) + 1;
            let mut ranks = Vec::with_capacity(ordinals.len());
            self.unpack_distinct(ordinals, &mut ranks);
            let mut at = 0;
            into.push(ranks[at]);
            return into.extend((rows.start + 1..rows.end).map(|row| {
                at += usize::from(marks.is_marked(row));
                ranks[at]
            }));
        } else if self.repeats.is_zero() {
            return self.unpack_distinct(rows, into);
        }
        // Find the ordinals that the rows span, which are `first - 1..end`, and unpack each of those ranks once.
        let distinct = self.distinct();
        let [first, end] = [rows.start, rows.end - 1].map(|row| bisect(0..distinct, |at| self.start_of(at) <= row));
        let mut ranks = Vec::with_capacity(end - first + 1);
        self.unpack_distinct(first - 1..end, &mut ranks);
        // Mark each row at which a new rank begins. The running sum of the marks then indexes `ranks`, with no branch.
        let start = into.len();
        into.resize(start + rows.len(), 0);
        (first..end).for_each(|ordinal| into[start + self.start_of(ordinal) - rows.start] = 1);
        into[start..].iter_mut().fold(0, |ordinal, slot| {
            let ordinal = ordinal + *slot as usize;
            *slot = ranks[ordinal];
            ordinal
        });
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        let mark_bytes = self.marks.as_ref().map_or(0, RankStarts::heap_bytes);
        size_of_val(&*self.blocks) + self.offsets.heap_bytes() + self.repeats.heap_bytes() + mark_bytes
    }

    /// Appends the rank of each of `ordinals`.
    fn unpack_distinct(&self, ordinals: Range<usize>, into: &mut Vec<KeyRank>) {
        let Self { first, shift, blocks, .. } = self;
        let first_block = blocks.partition_point(|&block| ranks_before(block) <= ordinals.start) - 1;
        // Append the offsets, and then turn them into ranks one block at a time.
        let start = into.len();
        self.offsets.unpack(ordinals.clone(), into);
        let mut rest = &mut into[start..];
        let mut ordinal = ordinals.start;
        for block in first_block.. {
            let base = first.wrapping_add_unsigned((block as u64 * SLOTS_PER_BLOCK) << shift);
            let ranks = rest.split_off_mut(..ranks_before(blocks[block + 1]).min(ordinals.end) - ordinal);
            let ranks = ranks.expect("there is room for every rank");
            if *shift == 0 {
                // A dense page stores no offsets: its ranks are the set bits. Clear those of the ordinals before the
                // range.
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

    /// The first row of the rank with this `ordinal`, in a page without marks.
    #[inline]
    fn start_of(&self, ordinal: usize) -> usize {
        ordinal + self.repeats.get(ordinal) as usize
    }

    #[inline]
    fn address(&self, rank: KeyRank) -> SlotAddress {
        SlotAddress::new(rank.wrapping_sub(self.first) as u64, self.shift)
    }

    /// A lower bound on the ordinal of a rank at `address`, since each occupied slot before it holds at least one rank.
    #[inline]
    fn first_candidate(&self, address: &SlotAddress) -> usize {
        let block = self.blocks[address.block];
        ranks_before(block) + (block & (address.bit - 1)).count_ones() as usize
    }
}

/// Where a rank falls in the bitmap.
struct SlotAddress {
    block: usize,
    /// The mask of the rank's slot within its block.
    bit: u64,
    /// The distance of the rank from the start of its block.
    offset: u64,
}

impl SlotAddress {
    /// Locates the rank that lies `distance` after the page's first.
    #[inline]
    fn new(distance: u64, shift: u32) -> Self {
        let slot = distance >> shift;
        let block = slot / SLOTS_PER_BLOCK;
        let offset = distance - ((block * SLOTS_PER_BLOCK) << shift);
        Self { block: block as usize, bit: 1 << (slot % SLOTS_PER_BLOCK), offset }
    }
}

/// Exponential search: the first position in `range` for which `before` is false. It is fastest near the range's start.
#[inline]
pub(crate) fn gallop(range: Range<usize>, before: impl Fn(usize) -> bool) -> usize {
    let mut start = range.start;
    let mut step = 1;
    while start + step <= range.end && before(start + step - 1) {
        (start, step) = (start + step, 2 * step);
    }
    bisect(start..range.end.min(start + step - 1), before)
}

/// Binary search: the first position in a range for which `before` is false.
#[inline]
pub(crate) fn bisect(Range { mut start, mut end }: Range<usize>, before: impl Fn(usize) -> bool) -> usize {
    while start < end {
        let middle = start.midpoint(end);
        if before(middle) { start = middle + 1 } else { end = middle }
    }
    start
}

/// A block's bitmap, without its count.
pub(super) fn occupied(block: u64) -> u64 {
    block & ((1 << SLOTS_PER_BLOCK) - 1)
}

/// The number of distinct ranks in the blocks before this one.
#[inline]
pub(super) fn ranks_before(block: u64) -> usize {
    (block >> SLOTS_PER_BLOCK) as usize
}

#[test]
fn an_index_agrees_with_a_search_of_its_ranks_with_marks_and_without() {
    let mut marked = 0;
    for seed in 0..300 {
        let mut random = fastrand::Rng::with_seed(seed);
        let max_gap = random.choice([1, 4, 20, 1000]).unwrap();
        let max_rows = random.choice([1, 2, 3, 30]).unwrap();
        let mut ranks = vec![random.i64(-5000..5000)];
        let len = if random.bool() { 2048 - random.usize(..50) } else { random.usize(1..2048) };
        while ranks.len() < len {
            // Now and then one rank has whole blocks of rows.
            let rows = if random.u32(..1000) == 0 { random.usize(..300) } else { random.usize(1..=max_rows) };
            ranks.extend(std::iter::repeat_n(ranks[ranks.len() - 1] + random.i64(1..=max_gap), rows));
        }
        ranks.truncate(len);
        let index: Index = postcard::from_bytes(&postcard::to_stdvec(&Index::new(&ranks)).unwrap()).unwrap();
        marked += usize::from(index.marks.is_some());
        for rank in ranks.iter().flat_map(|&rank| [rank - 1, rank]) {
            let rows = ranks.partition_point(|&it| it < rank)..ranks.partition_point(|&it| it <= rank);
            assert_eq!(index.find(rank), rows, "seed {seed}");
        }
        ranks.iter().for_each(|&rank| index.prefetch_entry(rank));
        for start in [0, len - 1, random.usize(..len), random.usize(..len)] {
            for end in [start + 1, random.usize(start + 1..=len), len] {
                let mut unpacked = vec![7];
                index.unpack(start..end, &mut unpacked);
                assert_eq!(unpacked[1..], ranks[start..end], "seed {seed}");
            }
        }
    }
    assert!((30..200).contains(&marked), "{marked} indexes have marks");
}

#[test]
fn dense_ranks_that_have_a_row_or_two_take_five_bits_for_a_row() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut ranks = Vec::from_iter((0..2048).map(|_| random.i64(0..4096)));
    ranks.sort_unstable();
    assert!(8 * Index::new(&ranks).heap_bytes() < 5 * ranks.len());
}
