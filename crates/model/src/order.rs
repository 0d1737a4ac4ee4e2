//! Comparing rows, within a chunk or across two.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::column::Values;
use crate::{Chunk, Strings};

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
                Values::Words(words) => Pair::Words(words, right.words()),
                Values::Strings(strings) => Pair::Strings(strings, right.strings()),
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
    match terms[terms.iter().take_while(alike).count()..].split_first() {
        None => visit(rows),
        Some((Term { values: Pair::Words(words, _), nulls: None, key }, rest)) => {
            let flip = -i64::from(key.descending);
            sort_by(rows, rest, visit, |left, right| (words[left] ^ flip).cmp(&(words[right] ^ flip)));
        }
        Some((Term { values: Pair::Strings(strings, _), nulls: None, key }, rest))
            if let Some(mut numbers) = as_numbers(strings, rows, key.descending) =>
        {
            numbers.sort_by_key(|&(number, _)| number);
            rows.iter_mut().zip(&numbers).for_each(|(row, &(_, sorted))| *row = sorted);
            let mut done = 0;
            for len in numbers.chunk_by(|left, right| left.0 == right.0).map(<[_]>::len) {
                sort(if len == 1 { &[] } else { rest }, &mut rows[done..done + len], visit);
                done += len;
            }
        }
        Some((term, rest)) => sort_by(rows, rest, visit, |left, right| term.compare(left, right)),
    }
}

/// Pairs each of `rows` with a number that orders as its string does, if all the strings are short. Returns `None` for
/// so few rows that the list would cost more than it saves.
fn as_numbers(strings: &Strings, rows: &[u32], descending: bool) -> Option<Vec<(u128, u32)>> {
    const MIN_ROWS: usize = 24;
    let flip = if descending { u128::MAX } else { 0 };
    let mut numbers = (rows.len() >= MIN_ROWS).then(|| Vec::with_capacity(rows.len()))?;
    for &row in rows {
        numbers.push((strings.inline(row as usize)? ^ flip, row));
    }
    Some(numbers)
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
