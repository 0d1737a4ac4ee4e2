//! Comparing rows, within a chunk or across two.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::column::ValueSlice;
use crate::strings::common_prefix;
use crate::{Chunk, Strings, bounds, sort_prefixes};

/// Fewer strings than this are compared as they are, since making a number of each would cost more than it saves.
const MIN_ROWS_FOR_HEADS: usize = 12;
/// The same for words, which are cheaper to compare.
const MIN_WORDS_FOR_HEADS: usize = 48;

/// One term of an `ORDER BY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SortKey {
    /// The position of the column to compare.
    pub column: usize,
    /// Whether greater values come first.
    pub descending: bool,
    /// Whether nulls come before all other values, whatever the direction.
    pub nulls_first: bool,
}

impl SortKey {
    /// Sorts by `column` in ascending order, with nulls last.
    pub fn ascending(column: usize) -> Self {
        Self { column, descending: false, nulls_first: false }
    }

    /// The term that puts rows in the opposite order.
    pub fn reversed(self) -> Self {
        Self { descending: !self.descending, nulls_first: !self.nulls_first, ..self }
    }

    /// Extends `keys` with each of the `width` columns that they do not name. Only equal rows tie under the result, so
    /// every node breaks ties in the same way.
    pub fn total(keys: &[Self], width: usize) -> Vec<Self> {
        let mut total: Vec<Self> = Vec::with_capacity(width);
        for key in keys.iter().copied().chain((0..width).map(Self::ascending)) {
            if total.iter().all(|earlier| earlier.column != key.column) {
                total.push(key);
            }
        }
        total
    }
}

/// Compares rows of one chunk with rows of another, or of the same chunk. The columns are resolved once, at creation.
pub struct RowOrder<'a> {
    terms: Vec<Term<'a>>,
}

struct Term<'a> {
    values: Pair<'a>,
    nulls: Option<[&'a [bool]; 2]>,
    key: SortKey,
}

enum Pair<'a> {
    Words(&'a [i64], &'a [i64]),
    Strings(&'a Strings, &'a Strings),
}

impl<'a> RowOrder<'a> {
    /// Prepares to compare rows of `left` with rows of `right` by `keys`.
    pub fn new(left: &'a Chunk, right: &'a Chunk, keys: &[SortKey]) -> Self {
        let term = |&key: &SortKey| {
            let left = left.column(key.column);
            let right = right.column(key.column);
            let values = match left.values() {
                ValueSlice::Words(words) => Pair::Words(words, right.words()),
                ValueSlice::Strings(strings) => Pair::Strings(strings, right.strings()),
            };
            let nulls = left.nulls().or(right.nulls()).map(|_| [left, right].map(|side| side.nulls().unwrap_or(&[])));
            Term { values, nulls, key }
        };
        Self { terms: keys.iter().map(term).collect() }
    }

    /// Compares by `columns`, each ascending.
    pub fn by_columns(left: &'a Chunk, right: &'a Chunk, columns: impl IntoIterator<Item = usize>) -> Self {
        Self::new(left, right, &columns.into_iter().map(SortKey::ascending).collect::<Vec<_>>())
    }

    /// Compares the row at position `left` of the left chunk with the row at position `right` of the right chunk.
    #[inline]
    pub fn compare(&self, left: usize, right: usize) -> Ordering {
        for term in &self.terms {
            if let unequal @ (Ordering::Less | Ordering::Greater) = term.compare(left, right) {
                return unequal;
            }
        }
        Ordering::Equal
    }

    /// Whether the two rows tie. This is faster than [`compare`](Self::compare).
    #[inline]
    pub fn equal(&self, left: usize, right: usize) -> bool {
        self.terms.iter().all(|term| term.is_equal(left, right))
    }

    /// Sorts some rows of a chunk that is compared with itself, and passes each set that ties to `visit`, in order.
    ///
    /// It sorts by one term, and then each set of ties by the next, so that the inner loop compares plain words. The
    /// sort is stable, and fast on concatenated sorted runs.
    pub fn sort(&self, rows: &mut [u32], visit: &mut impl FnMut(&[u32])) {
        sort(&self.terms, rows, visit);
    }
}

fn sort(terms: &[Term<'_>], rows: &mut [u32], visit: &mut impl FnMut(&[u32])) {
    let alike = |term: &&Term<'_>| rows.iter().skip(1).all(|&row| term.is_equal(rows[0] as usize, row as usize));
    let terms = &terms[terms.iter().take_while(alike).count()..];
    match terms.split_first() {
        None => visit(rows),
        Some((Term { values: Pair::Words(words, _), nulls: None, .. }, _)) if rows.len() >= MIN_WORDS_FOR_HEADS => {
            let words = Vec::from_iter(rows.iter().map(|&row| words[row as usize]));
            let (least, greatest) = bounds(&words);
            let unused_bits = greatest.abs_diff(least).leading_zeros();
            sort_by_heads(
                terms,
                words.into_iter().map(|word| word.abs_diff(least) << unused_bits).collect(),
                rows,
                visit,
            );
        }
        Some((Term { values: Pair::Words(words, _), nulls: None, key }, rest)) => {
            let flip = -i64::from(key.descending);
            sort_by(rows, rest, visit, |left, right| (words[left] ^ flip).cmp(&(words[right] ^ flip)));
        }
        Some((Term { values: Pair::Strings(strings, _), nulls: None, .. }, _)) if rows.len() >= MIN_ROWS_FOR_HEADS => {
            sort_by_heads(terms, heads(strings, rows), rows, visit);
        }
        Some((term, rest)) => sort_by(rows, rest, visit, |left, right| term.compare(left, right)),
    }
}

/// For each of `rows`, the 64 bits of its string that follow the prefix which they all share. If two such numbers differ,
/// they order as their strings do.
fn heads(strings: &Strings, rows: &[u32]) -> Vec<u64> {
    let short = |row: &u32| strings.inline(*row as usize);
    let first_short = short(&rows[0]);
    if let Some(differing) = rows.iter().try_fold(1_u128, |bits, row| Some(bits | (short(row)? ^ first_short?))) {
        return rows.iter().map(|row| (short(row).unwrap_or(0) << differing.leading_zeros() >> 64) as u64).collect();
    }
    let all = rows.iter().map(|&row| strings.get(row as usize));
    let first = strings.get(rows[0] as usize);
    let shared = all.clone().fold(first.len(), |shared, string| common_prefix(&first[..shared], string));
    let head = |string: &[u8]| match string[shared..].first_chunk() {
        Some(&bytes) => u64::from_be_bytes(bytes),
        None => string[shared..].iter().rev().fold(0, |head, &byte| head >> 8 | u64::from(byte) << 56),
    };
    all.map(head).collect()
}

/// Sorts `rows` by `terms`, given their `heads` under the first term.
fn sort_by_heads(terms: &[Term<'_>], mut heads: Vec<u64>, rows: &mut [u32], visit: &mut impl FnMut(&[u32])) {
    // A row's position takes the place of the last bits of its head, which also makes the sort stable.
    let positions = rows.len().next_power_of_two() as u64 - 1;
    let flip = if terms[0].key.descending { u64::MAX } else { 0 };
    heads.iter_mut().zip(0..).for_each(|(head, position)| *head = (*head ^ flip) & !positions | position);
    let differing = heads.iter().fold(0, |bits, head| bits | (head ^ heads[0])) & !positions;
    sort_prefixes(&mut heads, u64::BITS - differing.trailing_zeros(), true);
    let unsorted = rows.to_vec();
    rows.iter_mut().zip(&heads).for_each(|(row, head)| *row = unsorted[(head & positions) as usize]);
    let mut done = 0;
    for len in heads.chunk_by(|left, right| left ^ right <= positions).map(<[_]>::len) {
        let ties = &mut rows[done..done + len];
        done += len;
        // Ties get new heads only if they are at most half of the rows, which bounds the depth of the recursion.
        match len {
            1 => visit(ties),
            _ if 2 * len <= heads.len() => sort(terms, ties, visit),
            _ => sort_by(ties, &terms[1..], visit, |left, right| terms[0].compare(left, right)),
        }
    }
}

#[inline]
fn sort_by(rows: &mut [u32], rest: &[Term<'_>], visit: &mut impl FnMut(&[u32]), by: impl Fn(usize, usize) -> Ordering) {
    rows.sort_by(|&left, &right| by(left as usize, right as usize));
    for ties in rows.chunk_by_mut(|&left, &right| by(left as usize, right as usize).is_eq()) {
        if ties.len() == 1 { visit(ties) } else { sort(rest, ties, visit) }
    }
}

impl Term<'_> {
    #[inline(always)]
    fn is_equal(&self, left: usize, right: usize) -> bool {
        let is_null = |nulls: &[bool], row: usize| nulls.get(row) == Some(&true);
        self.nulls.is_none_or(|[these, those]| is_null(these, left) == is_null(those, right))
            && match self.values {
                Pair::Words(these, those) => these[left] == those[right],
                Pair::Strings(these, those) => these.is_equal(left, those, right),
            }
    }

    #[inline(always)]
    fn compare(&self, left: usize, right: usize) -> Ordering {
        if let Some([left_nulls, right_nulls]) = self.nulls {
            let nulls_last = (left_nulls.get(left) == Some(&true)).cmp(&(right_nulls.get(right) == Some(&true)));
            if nulls_last.is_ne() {
                return if self.key.nulls_first { nulls_last.reverse() } else { nulls_last };
            }
        }
        let ascending = match self.values {
            Pair::Words(these, those) => these[left].cmp(&those[right]),
            Pair::Strings(these, those) => these.compare(left, those, right),
        };
        if self.key.descending { ascending.reverse() } else { ascending }
    }
}
