//! Sorts rows by rank and then by columns, mostly by sorting bare numbers.
//!
//! Each row becomes one number: as much of what decides its place as fits, and then its position. Only rows whose
//! numbers tie are ever compared by their columns.

use std::cmp::Ordering;

use deltaflow_model::{Chunk, Layout, RowOrder, SortKey, bounds};

use super::rank::KeyRank;

/// Up to so many sorted stretches are merged. More are sorted afresh.
const MAX_STRETCHES: usize = 16;
/// With fewer bits than this to spare, or fewer rows, one more column would break too few ties to pay.
const MIN_BITS: u32 = 8;
const MIN_ROWS: usize = 16;

/// Rows in order. Those that tie keep the order that they had.
pub(super) struct SortedPositions {
    pub(super) rows: Vec<u32>,
    /// For each, whether the next one differs.
    pub(super) is_last: Vec<bool>,
}

/// A number for each row, of which the low `spare_bits` are still zero.
struct Prefixes {
    numbers: Vec<u64>,
    spare_bits: u32,
    position_bits: u32,
}

/// Sorts by `ranks` and then by `terms`. If `expects_ties`, the first term is worth looking at for every row.
pub(super) fn sort(rows: &Chunk, ranks: &[KeyRank], mut terms: &[SortKey], expects_ties: bool) -> SortedPositions {
    let mut prefixes = Prefixes::new(rows.positions().end);
    let has_ranks = prefixes.append(ranks, false);
    while let [term, rest @ ..] = terms
        && expects_ties
        && prefixes.append_column(rows, term)
    {
        terms = rest;
    }
    let mut order = prefixes.sort();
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

    /// Says whether rows that tie from now on are equal in this column.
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

    /// Appends as many of the words' leading bits as there is room for, and says whether that was all.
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

    fn sort(self) -> SortedPositions {
        let Self { mut numbers, position_bits, .. } = self;
        let mut descents = numbers.windows(2).filter(|pair| pair[0] > pair[1]);
        match descents.next().map(|_| descents.nth(MAX_STRETCHES)) {
            None => {}
            Some(None) => numbers.sort(),
            Some(Some(_)) => numbers.sort_unstable(),
        }
        let mut is_last = vec![true; numbers.len()];
        for (is_last, pair) in is_last.iter_mut().zip(numbers.windows(2)) {
            *is_last = (pair[0] ^ pair[1]) >> position_bits != 0;
        }
        SortedPositions { rows: numbers.iter().map(|number| (number % (1 << position_bits)) as u32).collect(), is_last }
    }
}

impl SortedPositions {
    /// Sorts each set of rows that tie so far: by `ranks`, if those may still differ, and then by `order`.
    fn break_ties(&mut self, ranks: Option<&[KeyRank]>, order: &RowOrder<'_>) {
        let mut end = 0;
        while let Some(untied) = self.is_last[end..].iter().position(|&is_last| !is_last) {
            let start = end + untied;
            end = start + 1 + self.is_last[start..].iter().take_while(|&&is_last| !is_last).count();
            let (rows, is_last) = (&mut self.rows[start..end], &mut self.is_last[start..end]);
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
