//! Finds the first row of each distinct rank of a page, in a bit and a third for each row.
//!
//! Each row at which a rank begins has a *mark*, and so has the place after the last row. The marks are in blocks like those of the
//! [index](super::index), each of which also counts the marks before it. For the ranks 100, 100, 103 and 160:
//!
//! ```text
//! row       0   1   2   3   end
//! mark      1   0   1   1   1
//! ordinal   0       1   2   3
//! ```

use std::ops::Range;

use deltaflow_model::prefetch;
use serde::{Deserialize, Serialize};

use super::index::{SLOTS_PER_BLOCK, occupied, ranks_before};

const BLOCK_ROWS: usize = SLOTS_PER_BLOCK as usize;

/// The marks of one page. An empty block follows the last one, and so holds their number.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RankStarts(Box<[u64]>);

impl RankStarts {
    /// Takes the first row of each rank, and then the number of rows.
    pub(super) fn new(starts: &[i64]) -> Self {
        let mut blocks = vec![0_u64; starts[starts.len() - 1] as usize / BLOCK_ROWS + 2];
        starts.iter().for_each(|&row| blocks[row as usize / BLOCK_ROWS] |= 1 << (row as usize % BLOCK_ROWS));
        let mut before = 0;
        for block in &mut blocks {
            *block |= before << SLOTS_PER_BLOCK;
            before += u64::from(occupied(*block).count_ones());
        }
        Self(blocks.into())
    }

    /// About the size of the marks of this many `rows`.
    pub(super) fn bytes_for(rows: usize) -> usize {
        (rows / BLOCK_ROWS + 2) * size_of::<u64>()
    }

    pub(super) fn heap_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// Prefetches what [`rows_of`](Self::rows_of) is likely to need, in a page that has this many `distinct` ranks.
    #[inline]
    pub(super) fn prefetch(&self, ordinal: usize, distinct: usize) {
        prefetch(&self.0[self.likely_block(ordinal, distinct)..][..2]);
    }

    /// The first row of the rank with this `ordinal`, and all its rows if `is_whole`.
    #[inline]
    pub(super) fn rows_of(&self, ordinal: usize, is_whole: bool, distinct: usize) -> Range<usize> {
        let mut block = self.likely_block(ordinal, distinct);
        while ranks_before(self.0[block]) > ordinal {
            block -= 1;
        }
        while ranks_before(self.0[block + 1]) <= ordinal {
            block += 1;
        }
        let mut marks = without_lowest(occupied(self.0[block]), ordinal - ranks_before(self.0[block]));
        let start = block * BLOCK_ROWS + marks.trailing_zeros() as usize;
        marks &= marks - u64::from(is_whole);
        while marks == 0 {
            block += 1;
            marks = occupied(self.0[block]);
        }
        start..block * BLOCK_ROWS + marks.trailing_zeros() as usize
    }

    /// The ordinal of the rank of a `row`.
    #[inline]
    pub(super) fn ordinal_of(&self, row: usize) -> usize {
        let block = self.0[row / BLOCK_ROWS];
        ranks_before(block) + (block & ((2 << (row % BLOCK_ROWS)) - 1)).count_ones() as usize - 1
    }

    /// Whether a rank begins at this `row`.
    #[inline]
    pub(super) fn is_marked(&self, row: usize) -> bool {
        self.0[row / BLOCK_ROWS] >> (row % BLOCK_ROWS) & 1 == 1
    }

    /// The block that would have the mark of `ordinal` if all ranks had equally many rows. It is never the empty last one.
    #[inline]
    fn likely_block(&self, ordinal: usize, distinct: usize) -> usize {
        (ordinal as u32 * (self.0.len() as u32 - 1) / (distinct as u32 + 1)) as usize
    }
}

/// Clears this `count` of the lowest set bits of `marks`, which has more than that.
#[inline]
fn without_lowest(marks: u64, count: usize) -> u64 {
    const ONES: u64 = u64::MAX / 0xff;
    // Each byte of `sums` is the number of bits that are set in the same byte of the marks and in the lower ones.
    let pairs = marks - (marks >> 1 & (0x55 * ONES));
    let nibbles = (pairs & (0x33 * ONES)) + (pairs >> 2 & (0x33 * ONES));
    let sums = ((nibbles + (nibbles >> 4)) & (0x0f * ONES)).wrapping_mul(ONES);
    // The bytes whose sums are no more than the count are cleared at once, and the other bits one at a time.
    let is_cleared = (((count as u64 | 0x80) * ONES) - sums) >> 7 & ONES;
    let cleared_bits = (is_cleared.wrapping_mul(ONES) >> 56) * 8;
    let rest = count as u64 - (sums << 8 >> cleared_bits & 0xff);
    (0..7).fold(marks >> cleared_bits << cleared_bits, |marks, at| marks & (marks - u64::from(at < rest)))
}
