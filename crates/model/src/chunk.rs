//! The unit in which rows move through the whole system.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::LazyLock;

use foldhash::quality::RandomState;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::work::{self, Work};
use crate::{Column, ColumnBuilder, Layout, Packed, RowOrder, SortKey, Value, ValueRef, diffs, prefetch};

/// From this many parts on, a concatenation prefetches them. They have then come from other threads or earlier ticks.
const MIN_PREFETCHED_PARTS: usize = 3;
/// The beginnings of this many parts' columns still fit in the CPU's second-level cache.
const MAX_PREFETCHED_PARTS: usize = 64;

/// How many copies of a row are added, or if negative, removed. Add and multiply them through [`diffs`].
pub type Diff = i64;

/// A batch of rows stored by column, each row with its diff. Cloning is cheap, and it is serialized as [`Packed`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    columns: Vec<Column>,
    diffs: Column,
}

impl Chunk {
    /// Creates a chunk. It panics unless every column has one value per diff.
    pub fn new(columns: Vec<Column>, diffs: Vec<Diff>) -> Self {
        Self::from_parts(columns, diffs.into())
    }

    /// Creates a chunk with columns of these `layouts` and no rows.
    pub fn empty(layouts: &[Layout]) -> Self {
        Self::new(layouts.iter().map(|&layout| Column::from_values(layout, [])).collect(), Vec::new())
    }

    /// Builds a chunk from rows of values, each with its diff.
    pub fn from_rows<R: AsRef<[Value]>>(layouts: &[Layout], rows: impl IntoIterator<Item = (R, Diff)>) -> Self {
        let (rows, diffs): (Vec<R>, Vec<Diff>) = rows.into_iter().unzip();
        let column = |(index, &layout): (usize, &Layout)| {
            Column::from_values(layout, rows.iter().map(|row| row.as_ref()[index].as_ref()))
        };
        Self::new(layouts.iter().enumerate().map(column).collect(), diffs)
    }

    /// Concatenates `parts`, of which there must be at least one.
    pub fn concat(parts: &[Self]) -> Self {
        Self::concat_slices(parts.iter().map(|part| (part, 0..part.len())))
    }

    /// Concatenates a range of rows from each of `parts`, of which there must be at least one.
    pub fn concat_slices<'a>(parts: impl Iterator<Item = (&'a Self, Range<usize>)> + Clone) -> Self {
        let first = parts.clone().find(|(_, rows)| !rows.is_empty()).or_else(|| parts.clone().next());
        let (first, first_rows) = first.expect("there is a chunk to take a layout from");
        let len = parts.clone().map(|(_, rows)| rows.len()).sum();
        if len == first.len() && len == first_rows.len() {
            return first.clone();
        }
        work::count(Work::RowsCopied, len);
        if parts.clone().nth(MIN_PREFETCHED_PARTS - 1).is_some() {
            prefetch_parts(parts.clone().take(MAX_PREFETCHED_PARTS));
        }
        let join = |pick: &dyn Fn(&Self) -> &Column| {
            if len == first_rows.len() {
                return pick(first).slice(first_rows.clone());
            }
            let mut builder = ColumnBuilder::new(pick(first).layout(), len);
            parts.clone().for_each(|(part, rows)| builder.extend_from_slice(pick(part), rows));
            builder.finish()
        };
        let columns = (0..first.width()).map(|index| join(&|part| part.column(index))).collect();
        Self { columns, diffs: join(&|part| &part.diffs) }
    }

    pub(crate) fn from_parts(columns: Vec<Column>, diffs: Column) -> Self {
        assert!(columns.iter().all(|column| column.len() == diffs.len()), "a chunk's columns are equally long");
        Self { columns, diffs }
    }

    /// The number of rows, whatever their diffs.
    #[inline]
    pub fn len(&self) -> usize {
        self.diffs.len()
    }

    /// Whether the chunk has no rows.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.diffs.is_empty()
    }

    /// The number of columns, not counting the diffs.
    #[inline]
    pub fn width(&self) -> usize {
        self.columns.len()
    }

    /// The layout of each column.
    pub fn layouts(&self) -> Vec<Layout> {
        self.columns.iter().map(Column::layout).collect()
    }

    /// All the columns, without the diffs.
    #[inline]
    pub fn columns(&self) -> &[Column] {
        &self.columns
    }

    /// The column at `index`, counted from zero.
    #[inline]
    pub fn column(&self, index: usize) -> &Column {
        &self.columns[index]
    }

    /// The diff of each row.
    #[inline]
    pub fn diffs(&self) -> &[Diff] {
        self.diffs.words()
    }

    /// The values of one row, column by column.
    pub fn row(&self, row: usize) -> impl ExactSizeIterator<Item = ValueRef<'_>> {
        self.columns.iter().map(move |column| column.get(row))
    }

    /// Returns a chunk with these `columns` and this chunk's diffs.
    pub fn with_columns(&self, columns: Vec<Column>) -> Self {
        Self::from_parts(columns, self.diffs.clone())
    }

    /// Returns a chunk with this chunk's columns and these `diffs`.
    pub fn with_diffs(&self, diffs: Vec<Diff>) -> Self {
        Self::new(self.columns.clone(), diffs)
    }

    /// Selects `columns` in the given order, without copying their values.
    pub fn project(&self, columns: impl IntoIterator<Item = usize>) -> Self {
        self.with_columns(columns.into_iter().map(|index| self.columns[index].clone()).collect())
    }

    /// Turns insertions into retractions, and retractions into insertions.
    pub fn negate(&self) -> Self {
        Self::from_parts(self.columns.clone(), Column::from_words(self.diffs().iter().map(|diff| diff.wrapping_neg())))
    }

    /// The rows that have a positive diff, each repeated that many times with a diff of 1, as a batch lists them.
    pub fn listed(&self) -> Self {
        let copies = |(row, &diff): (u32, &Diff)| std::iter::repeat_n(row, diff.max(0) as usize);
        let listing: Vec<u32> = self.positions().zip(self.diffs()).flat_map(copies).collect();
        Self::new(self.gather_columns(&listing), vec![1; listing.len()])
    }

    /// The rows at `rows`, in that order.
    pub fn gather(&self, rows: &[u32]) -> Self {
        Self { columns: self.gather_columns(rows), diffs: self.diffs.gather(rows) }
    }

    /// Like [`gather`](Self::gather), but returns only the columns.
    pub fn gather_columns(&self, rows: &[u32]) -> Vec<Column> {
        work::count(Work::RowsCopied, rows.len());
        self.columns.iter().map(|column| column.gather(rows)).collect()
    }

    /// The rows for whose positions `keep` holds.
    pub fn filter(&self, keep: impl FnMut(usize) -> bool) -> Self {
        let rows = positions_where((0..self.len()).map(keep));
        if rows.len() == self.len() { self.clone() } else { self.gather(&rows) }
    }

    /// The rows in a range of positions. They are copied unless the range is the whole chunk.
    pub fn slice(&self, rows: Range<usize>) -> Self {
        Self::concat_slices(std::iter::once((self, rows)))
    }

    /// Appends the rows of `more` in place. A column that is shared with a clone is copied first.
    pub fn append(&mut self, more: &Self) {
        let columns = self.columns.iter_mut().zip(&more.columns).chain([(&mut self.diffs, &more.diffs)]);
        columns.for_each(|(column, more)| column.make_mut().extend_from_slice(more, 0..more.len()));
    }

    /// A hash of each row's values in `columns`, the same on every machine and in every version.
    pub fn hashes(&self, columns: impl IntoIterator<Item = usize>) -> Vec<u64> {
        let mut hashes = vec![0; self.len()];
        columns.into_iter().for_each(|index| self.columns[index].mix_into(&mut hashes));
        hashes
    }

    /// A hash of each row's values in `columns`, for hash tables in memory. It is seeded at random in each process, since a
    /// client can choose any number of keys that have equal [`hashes`](Self::hashes).
    pub fn seeded_hashes(&self, columns: impl IntoIterator<Item = usize>) -> Vec<u64> {
        static SEED: LazyLock<RandomState> = LazyLock::new(RandomState::default);
        let seed = &*SEED;
        let mut hashes = vec![seed.hash_one(0_u64); self.len()];
        columns.into_iter().for_each(|index| self.columns[index].mix_with(&mut hashes, |bytes| seed.hash_one(bytes)));
        hashes
    }

    /// A checksum of the changes that depends neither on their order nor on whether they are consolidated. The checksum
    /// of several chunks is the wrapping sum of their checksums.
    pub fn checksum(&self) -> u64 {
        let hashes = self.hashes(0..self.width());
        let terms = hashes.iter().zip(self.diffs()).map(|(hash, &diff)| (hash | 1).wrapping_mul(diff as u64));
        terms.fold(0, u64::wrapping_add)
    }

    /// Sorts by `keys`, and breaks ties by the other columns.
    pub fn sort(&self, keys: &[SortKey]) -> Self {
        let order = RowOrder::new(self, self, &SortKey::total(keys, self.width()));
        let mut rows: Vec<u32> = self.positions().collect();
        order.sort(&mut rows, &mut |_| {});
        self.gather(&rows)
    }

    /// Merges equal rows into the first of them, with the sum of their diffs, and drops the rows whose sum is zero.
    pub fn consolidate(&self) -> Self {
        let (mut firsts, groups) = self.group(0..self.width());
        if firsts.len() == self.len() {
            return self.filter(|row| self.diffs()[row] != 0);
        }
        let mut sums: Vec<Diff> = vec![0; firsts.len()];
        for (&group, &diff) in groups.iter().zip(self.diffs()) {
            sums[group as usize] = diffs::add(sums[group as usize], diff);
        }
        let mut kept = 0;
        for group in 0..sums.len() {
            firsts[kept] = firsts[group];
            sums[kept] = sums[group];
            kept += usize::from(sums[group] != 0);
        }
        sums.truncate(kept);
        Self::new(self.gather_columns(&firsts[..kept]), sums)
    }

    /// The position of each row.
    #[inline]
    pub fn positions(&self) -> Range<u32> {
        0..u32::try_from(self.len()).expect("a chunk has fewer than 2^32 rows")
    }

    /// The memory that the chunk keeps alive, including any that it shares with other chunks.
    pub fn heap_bytes(&self) -> usize {
        self.columns.iter().chain([&self.diffs]).map(Column::heap_bytes).sum()
    }
}

/// Prefetches the first rows of each of `parts`. Three links lead to a value, and each is followed in all the parts together.
fn prefetch_parts<'a>(parts: impl Iterator<Item = (&'a Chunk, Range<usize>)> + Clone) {
    let columns = |part: &'a Chunk| part.columns.iter().chain([&part.diffs]);
    parts.clone().for_each(|(part, _)| prefetch(&part.columns[..]));
    parts.clone().for_each(|(part, _)| columns(part).for_each(Column::prefetch_body));
    parts.for_each(|(part, rows)| columns(part).for_each(|column| column.prefetch_rows(&rows)));
}

/// The positions of the `outcomes` that are true.
#[inline]
pub fn positions_where(outcomes: impl ExactSizeIterator<Item = bool>) -> Vec<u32> {
    let len = u32::try_from(outcomes.len()).expect("a chunk has fewer than 2^32 rows");
    let mut positions = vec![0; outcomes.len()];
    let mut kept = 0;
    // Every position is written, and `kept` advances only if it is wanted. That avoids an unpredictable branch.
    for (position, outcome) in (0..len).zip(outcomes) {
        positions[kept] = position;
        kept += usize::from(outcome);
    }
    positions.truncate(kept);
    positions
}

impl Serialize for Chunk {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Packed::new(self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Chunk {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Packed::deserialize(deserializer)?.unpack())
    }
}
