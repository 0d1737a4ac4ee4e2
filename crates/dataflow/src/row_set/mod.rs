//! Sets of rows of any size, such as a view's content or its changes at one time, held in bounded memory.
//!
//! ```text
//!  chunks ──▶ RowSorter ──▶ RowSet ──▶ RowStream ──▶ chunks
//!                 │            │
//!                 └─ SortedRun ┘   (blocks, in memory or on disk)
//! ```
//!
//! A small set is one chunk, and is neither sorted nor copied. A large set is the sum of a few sorted runs, which are
//! immutable, so any number of readers can share them. See `journal/large-views.md`.
//!
//! Invariant: all the sorters and runs of a process keep a fixed share of its budget in memory, and a stream keeps one
//! block of each of its runs. If the disk has no room for the rest, the work [fails](containment::fail).

mod merge;
mod run;
mod sorter;
mod store;

use std::sync::Arc;

use deltaflow_model::{Chunk, Diff, RowOrder, SortKey, containment, diffs};

use self::merge::{RunMerge, SignedRun};
pub use self::run::{EncodedRows, SortedRun, SortedRunBuilder};
pub use self::sorter::RowSorter;
pub(crate) use self::store::ErrorCharge;
pub use self::store::{RowStore, SpilledBytes};

const LOST_ROW: &str = "a view lacks a row that it lost";

/// Consolidated rows with their diffs. Cloning is cheap.
#[derive(Clone, Debug)]
pub struct RowSet {
    /// The rows of a small set. In a large set it is empty, and gives only the layouts.
    chunk: Chunk,
    /// The runs whose sum is a large set.
    runs: Vec<SignedRun>,
    /// The keys by which the runs are sorted, before ties are broken by all the columns.
    order: Vec<SortKey>,
    /// Whether every row must have a positive diff.
    is_content: bool,
}

/// Yields the rows of a [`RowSet`] in chunks that are not empty. No row comes twice.
///
/// Taking a chunk may read the disk, and may [fail](containment::fail) if the rows are not what they should be.
pub struct RowStream {
    small: Option<Chunk>,
    merge: Option<RunMerge>,
    /// How many leading columns are kept, if not all.
    width: Option<usize>,
    /// The last row so far, which is held back while the next chunk may have more copies of it.
    held_back: Option<Chunk>,
    is_content: bool,
    volume: Diff,
}

impl RowSet {
    /// The sum of `runs`, which must be sorted by all their columns. `no_rows` is an empty chunk of their layouts.
    pub fn of_runs(no_rows: Chunk, runs: impl IntoIterator<Item = Arc<SortedRun>>) -> Self {
        assert!(no_rows.is_empty(), "a set's rows are either in its chunk or in its runs");
        Self { runs: runs.into_iter().map(SignedRun::from).collect(), ..no_rows.into() }
    }

    /// A set that keeps these `rows` in a run, however few they are.
    pub fn in_run(rows: Chunk, store: &RowStore) -> Self {
        let mut run = SortedRunBuilder::new(store);
        run.push(sort_and_sum(&rows, &[]));
        Self::of_runs(Chunk::empty(&rows.layouts()), Some(run.finish()).filter(|run| !run.is_empty()))
    }

    /// The rows of a small set, and an empty chunk of the right layouts for a large one.
    pub fn chunk(&self) -> &Chunk {
        &self.chunk
    }

    /// The runs of a large set. It panics if some run is subtracted, as none is in the result of [`RowSorter::finish`].
    pub fn runs(&self) -> impl Iterator<Item = &Arc<SortedRun>> {
        self.runs.iter().inspect(|signed| assert!(!signed.is_negated, "a run is subtracted")).map(|signed| &signed.run)
    }

    /// Whether the rows are in runs, and so may be on disk.
    pub fn is_large(&self) -> bool {
        !self.runs.is_empty()
    }

    /// The number of rows. For a set of several runs, this counts the rows that cancel too.
    pub fn len(&self) -> usize {
        self.chunk.len() + self.runs.iter().map(|signed| signed.run.len()).sum::<usize>()
    }

    /// Whether the set is known to have no rows.
    pub fn is_empty(&self) -> bool {
        self.chunk.is_empty() && self.runs.is_empty()
    }

    /// The most memory that the rows would take as one chunk.
    pub fn value_bytes(&self) -> usize {
        self.chunk.value_bytes() + self.runs.iter().map(|signed| signed.run.value_bytes()).sum::<usize>()
    }

    /// About the most memory that a [stream](Self::stream) of the set holds.
    pub fn stream_bytes(&self) -> usize {
        self.chunk.value_bytes() + self.runs.iter().map(|signed| signed.run.stream_bytes()).sum::<usize>()
    }

    /// The bytes, in memory or on disk, that would be freed if this set were dropped now.
    pub fn unshared_bytes(&self) -> usize {
        let unshared = self.runs.iter().filter(|signed| Arc::strong_count(&signed.run) == 1);
        self.chunk.heap_bytes() + unshared.map(|signed| signed.run.packed_bytes()).sum::<usize>()
    }

    /// The [checksum](Chunk::checksum) of the rows, which takes no pass over a large set.
    pub fn checksum(&self) -> u64 {
        self.runs.iter().map(SignedRun::checksum).fold(self.chunk.checksum(), u64::wrapping_add)
    }

    /// Declares that the set is a view's content, so that this call or a later read fails at a negative diff.
    pub fn into_content(self) -> Self {
        // A subtracted run is right if it has nothing but retractions, which only reading it shows.
        let is_run_wrong = matches!(&self.runs[..], [only] if !only.is_negated && only.run.has_retractions());
        assert!(!is_run_wrong && !has_retractions(&self.chunk), "{LOST_ROW}");
        Self { is_content: true, ..self }
    }

    /// Reads the rows: those of a large set in sorted order, and those of a small set in the order of its chunk.
    pub fn stream(&self) -> RowStream {
        RowStream {
            small: Some(self.chunk.clone()),
            merge: self.is_large().then(|| RunMerge::new(self.runs.clone(), &self.order)),
            width: None,
            held_back: None,
            is_content: self.is_content,
            volume: 0,
        }
    }

    /// Reads the first `width` columns of the rows, and adds up the rows that are equal in those.
    pub fn stream_leading(&self, width: usize) -> RowStream {
        assert!(self.order.is_empty(), "rows that are equal in their leading columns are neighbours");
        if width == self.chunk.width() {
            return self.stream();
        }
        RowStream { small: Some(self.chunk.project(0..width).consolidate()), width: Some(width), ..self.stream() }
    }

    /// All the rows as one chunk. Check [`Self::value_bytes`] first.
    pub fn to_chunk(&self) -> Chunk {
        if !self.is_large() {
            return self.chunk.clone();
        }
        Chunk::concat(&Vec::from_iter(self.stream().chain([self.chunk.clone()])))
    }
}

/// Makes a small set of rows that are consolidated already, whatever their size.
impl From<Chunk> for RowSet {
    fn from(chunk: Chunk) -> Self {
        Self { chunk, runs: Vec::new(), order: Vec::new(), is_content: false }
    }
}

impl RowStream {
    /// Whether [`Iterator::next`] may take long, and so should not be called on an async thread.
    pub fn may_block(&self) -> bool {
        self.merge.is_some()
    }

    /// Like [`Iterator::next`], but returns the reason for a failure instead of unwinding.
    pub fn try_next(&mut self) -> Result<Option<Chunk>, String> {
        containment::contain(|| self.next())
    }

    /// The next rows of a large set, which may be none although more follow.
    fn next_merged(&mut self) -> Option<Chunk> {
        let Some(rows) = self.merge.as_mut()?.next() else {
            self.merge = None;
            return self.held_back.take();
        };
        assert!(!self.is_content || !has_retractions(&rows), "{LOST_ROW}");
        // This fails if the diffs overflow, so that readers can count or consolidate the rows without checking again.
        self.volume = diffs::add(self.volume, diffs::volume(rows.diffs()));
        let Some(width) = self.width else { return Some(rows) };

        // Suppose that the chunks are `[(a, 1), (b, 1)]` and `[(b, 2), (c, 1)]`, and that one column is kept. Then the
        // first yields `a` and holds back `b`, and the second yields `b` twice and holds back `c`.
        let rows = Chunk::concat(&Vec::from_iter(self.held_back.take().into_iter().chain([rows.project(0..width)])));
        let rows = sort_and_sum(&rows, &[]);
        let last = rows.len().saturating_sub(1);
        self.held_back = Some(rows.slice(last..rows.len()));
        Some(rows.slice(0..last))
    }
}

impl Iterator for RowStream {
    type Item = Chunk;

    fn next(&mut self) -> Option<Chunk> {
        let small = self.small.take();
        small.into_iter().chain(std::iter::from_fn(|| self.next_merged())).find(|rows| !rows.is_empty())
    }
}

fn has_retractions(rows: &Chunk) -> bool {
    rows.diffs().iter().any(|&diff| diff < 0)
}

/// Sorts `rows` by `order` and then by all their columns, and consolidates them.
fn sort_and_sum(rows: &Chunk, order: &[SortKey]) -> Chunk {
    if rows.is_empty() {
        return rows.clone();
    }
    let mut positions: Vec<u32> = rows.positions().collect();
    let mut kept = Vec::with_capacity(rows.len());
    let mut sums = Vec::with_capacity(rows.len());
    RowOrder::new(rows, rows, &SortKey::total(order, rows.width())).sort(&mut positions, &mut |equal| {
        let sum = equal.iter().map(|&row| rows.diffs()[row as usize]).fold(0, diffs::add);
        if sum != 0 {
            kept.push(equal[0]);
            sums.push(sum);
        }
    });
    Chunk::new(rows.gather_columns(&kept), sums)
}

#[cfg(test)]
mod tests;
