//! Sorts rows by rank and then by columns, mostly by sorting plain integers.
//!
//! Each row becomes one 64-bit number: as many leading bits of its sort key as fit, and then its position. Only rows
//! whose numbers tie in the key bits are compared by their columns.
//!
//! ```text
//! | rank - least rank | first column - its least value | unused | position |
//! ```

use std::cmp::Ordering;

use deltaflow_model::{Chunk, Layout, RowOrder, SortKey, bounds, sort_prefixes};

use crate::format::rank::KeyRank;

/// With fewer spare bits than this, one more column would break too few ties to be worth adding.
const MIN_BITS: u32 = 8;
/// With fewer rows than this, comparing columns directly is cheaper than adding them to the numbers.
const MIN_ROWS: usize = 16;

/// The result of a stable sort.
pub(crate) struct SortedPositions {
    /// The positions of the rows, in sorted order.
    pub(crate) rows: Vec<u32>,
    /// For each of `rows`, whether it is the last of a set of rows that tie.
    pub(crate) is_last: Vec<bool>,
}

/// A number for each row, in which the `spare_bits` just above the position are still unused.
struct Prefixes {
    numbers: Vec<u64>,
    spare_bits: u32,
    position_bits: u32,
}

/// Sorts `rows` by `ranks` and then by `terms`. `expects_ties` says that ranks often repeat, so that it pays to pack
/// the leading terms into the numbers too.
pub(crate) fn sort(rows: &Chunk, ranks: &[KeyRank], mut terms: &[SortKey], expects_ties: bool) -> SortedPositions {
    let mut prefixes = Prefixes::new(rows.positions().end);
    let has_ranks = prefixes.append(ranks, false);
    while let [term, rest @ ..] = terms
        && expects_ties
        && prefixes.append_column(rows, term)
    {
        terms = rest;
    }
    let mut order = prefixes.sort(expects_ties);
    if !(has_ranks && terms.is_empty()) && order.is_last.contains(&false) {
        order.break_ties((!has_ranks).then_some(ranks), &RowOrder::new(rows, rows, terms));
    }
    order
}

impl Prefixes {
    fn new(rows: u32) -> Self {
        let position_bits = u32::BITS - rows.leading_zeros();
        Self { numbers: (0..rows.into()).collect(), spare_bits: u64::BITS - position_bits, position_bits }
    }

    /// Appends a column to the numbers, and returns whether rows that still tie are certainly equal in that column.
    fn append_column(&mut self, rows: &Chunk, term: &SortKey) -> bool {
        let column = rows.column(term.column);
        if self.spare_bits < MIN_BITS || rows.len() < MIN_ROWS || column.nulls().is_some() {
            return false;
        }
        match column.layout() {
            Layout::Word => self.append(column.words(), term.descending),
            Layout::Bytes => {
                self.append(&column.strings().heads(), term.descending);
                false
            }
        }
    }

    /// Appends as many leading bits of `words` as there is room for, and returns whether all the bits fitted.
    fn append(&mut self, words: &[i64], descending: bool) -> bool {
        let (least, greatest) = bounds(words);
        let bits = u64::BITS - greatest.abs_diff(least).leading_zeros();
        let dropped = bits.saturating_sub(self.spare_bits);
        self.spare_bits -= bits - dropped;
        if bits > 0 {
            // Flipping every bit reverses the order.
            let (flip, base) = if descending { (-1, !greatest) } else { (0, least) };
            let shift = self.spare_bits + self.position_bits;
            for (number, word) in self.numbers.iter_mut().zip(words) {
                *number |= (word ^ flip).wrapping_sub(base) as u64 >> dropped << shift;
            }
        }
        dropped == 0
    }

    fn sort(self, expects_ties: bool) -> SortedPositions {
        let Self { mut numbers, position_bits, spare_bits } = self;
        sort_prefixes(&mut numbers, u64::BITS - position_bits - spare_bits, expects_ties);
        let mut is_last = vec![true; numbers.len()];
        for (is_last, pair) in is_last.iter_mut().zip(numbers.windows(2)) {
            *is_last = (pair[0] ^ pair[1]) >> position_bits != 0;
        }
        SortedPositions { rows: numbers.iter().map(|number| (number % (1 << position_bits)) as u32).collect(), is_last }
    }
}

impl SortedPositions {
    /// Sorts each set of rows that still tie: by `ranks`, if those may differ, and then by `order`.
    fn break_ties(&mut self, ranks: Option<&[KeyRank]>, order: &RowOrder<'_>) {
        let mut end = 0;
        while let Some(untied) = self.is_last[end..].iter().position(|&is_last| !is_last) {
            let start = end + untied;
            end = start + 1 + self.is_last[start..].iter().take_while(|&&is_last| !is_last).count();
            let rows = &mut self.rows[start..end];
            let is_last = &mut self.is_last[start..end];
            let Some(ranks) = ranks else {
                sort_tie(rows, is_last, order);
                continue;
            };
            rows.sort_by_key(|&row| ranks[row as usize]);
            let mut done = 0;
            for tie in rows.chunk_by_mut(|&left, &right| ranks[left as usize] == ranks[right as usize]) {
                sort_tie(tie, &mut is_last[done..], order);
                done += tie.len();
            }
        }
    }
}

/// Sorts one set of tied `rows` by `order`, and sets `is_last` for each. Pairs are so common that they have a fast
/// path.
#[inline]
fn sort_tie(rows: &mut [u32], is_last: &mut [bool], order: &RowOrder<'_>) {
    if let [first, second] = rows {
        let comparison = order.compare(*first as usize, *second as usize);
        (is_last[0], is_last[1]) = (comparison.is_ne(), true);
        (*first, *second) = if comparison == Ordering::Greater { (*second, *first) } else { (*first, *second) };
    } else {
        let mut done = 0;
        order.sort(rows, &mut |tie| {
            done += tie.len();
            is_last[done - 1] = true;
        });
    }
}

#[test]
fn prefixes_are_sorted_however_unevenly_they_are_spread() {
    let mut random = fastrand::Rng::with_seed(1);
    for len in [1, 2, 128, 1000, 40_000] {
        for shifts in [0..=0, 0..=10, 0..=63, 30..=33, 45..=63, 63..=63] {
            let words = Vec::from_iter((0..len).map(|_| random.i64(..) >> random.u32(shifts.clone())));
            let mut prefixes = Prefixes::new(len);
            prefixes.append(&words, random.bool());
            let mut expected = Vec::from_iter(0..len);
            expected.sort_by_key(|&row| prefixes.numbers[row as usize]);
            assert_eq!(prefixes.sort(random.bool()).rows, expected);
        }
    }
}
