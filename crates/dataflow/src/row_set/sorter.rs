//! Consolidates any number of rows in bounded memory, by an external merge sort that proceeds in short steps.

use std::sync::Arc;

use deltaflow_model::{Chunk, SortKey, diffs};

use super::merge::{RunMerge, SignedRun};
use super::run::{SortedRun, SortedRunBuilder};
use super::store::{RowStore, SorterCharge};
use super::{RowSet, sort_and_sum};

/// The most runs that are merged at once. Their blocks then take twice the memory of the rows that await sorting, and
/// two passes suffice for 16 GiB of rows.
const FAN_IN: usize = 64;
/// A merge takes this many runs however many other merges are using memory, unless their rows are wider than a block.
const MIN_FAN_IN: usize = 4;

/// Adds up rows that come in any order. As long as they are few, it neither sorts nor copies them.
pub struct RowSorter {
    no_rows: Chunk,
    order: Vec<SortKey>,
    unsorted: Vec<Chunk>,
    /// Whether `unsorted` is one chunk that is known to be consolidated.
    is_consolidated: bool,
    charge: SorterCharge,
    runs: Vec<SignedRun>,
    merging: Option<MergeInProgress>,
}

/// A merge of some of a sorter's runs into one.
struct MergeInProgress {
    input: RunMerge,
    output: SortedRunBuilder,
    /// The unpacked size of the input, when the merge began.
    value_bytes: usize,
    _charge: SorterCharge,
}

impl RowSorter {
    /// Creates an empty sorter for rows that have the layouts of `like`.
    pub fn new(store: &RowStore, like: &Chunk) -> Self {
        Self {
            no_rows: if like.is_empty() { like.clone() } else { Chunk::empty(&like.layouts()) },
            order: Vec::new(),
            unsorted: Vec::new(),
            is_consolidated: false,
            charge: SorterCharge::new(store),
            runs: Vec::new(),
            merging: None,
        }
    }

    /// Makes the result come in this `order`, even if it is small.
    pub fn ordered_by(self, order: Vec<SortKey>) -> Self {
        assert!(self.runs.is_empty(), "all runs have one order");
        Self { order, ..self }
    }

    /// Adds `rows`. This may sort and merge a few megabytes.
    pub fn push(&mut self, rows: Chunk) {
        self.push_chunk(rows, false);
    }

    /// Like [`push`](Self::push), for rows that are consolidated. If no others come, that work is not repeated.
    pub fn push_consolidated(&mut self, rows: Chunk) {
        self.push_chunk(rows, true);
    }

    /// Adds a set, or subtracts it if it `is_negated`. The runs of a large set are shared, and not read.
    pub fn push_set(&mut self, set: &RowSet, is_negated: bool) {
        assert!(!set.is_large() || set.order == self.order, "all runs have one order");
        self.push_consolidated(if is_negated { set.chunk.negate() } else { set.chunk.clone() });
        let signed = |it: &SignedRun| SignedRun { run: it.run.clone(), is_negated: it.is_negated != is_negated };
        self.runs.extend(set.runs.iter().map(signed));
    }

    /// Adds a run that is sorted by all its columns. It is shared, and not read.
    pub fn push_run(&mut self, run: Arc<SortedRun>) {
        assert!(self.order.is_empty(), "all runs have one order");
        self.runs.push(run.into());
    }

    /// The unpacked size of the rows so far, counting those that have yet to cancel.
    pub fn value_bytes(&self) -> usize {
        let merging = self.merging.as_ref().map_or(0, |merging| merging.value_bytes);
        self.charge.bytes() + merging + self.runs.iter().map(|signed| signed.run.value_bytes()).sum::<usize>()
    }

    /// Whether the rows are so few that [`finish`](Self::finish) takes no sorting and no disk.
    pub fn is_small(&self) -> bool {
        let unsorted_bytes = || self.unsorted.iter().map(Chunk::value_bytes).sum::<usize>();
        self.runs.is_empty() && self.merging.is_none() && unsorted_bytes() <= self.store().small_bytes()
    }

    /// Whether the next step towards one run would begin a merge for which other merges have left no memory.
    pub(crate) fn awaits_memory(&self) -> bool {
        self.unsorted.is_empty() && self.merging.is_none() && self.runs.len() > 1 && self.store().is_full_of_merges()
    }

    /// Does a short step of the work that leaves at most `max_runs` runs, and returns whether there is more to do.
    pub fn step(&mut self, max_runs: usize) -> bool {
        assert!(max_runs > 0, "a large set has a run");
        if self.is_small() {
            return false;
        }
        if !self.unsorted.is_empty() {
            let rows = self.take_sorted();
            self.add_run(rows);
        } else if self.merging.is_some() {
            self.continue_merge();
        } else if self.runs.len() > max_runs {
            self.begin_merge(self.runs.len() - max_runs + 1);
        } else if self.runs.len() > 2 && self.reading_bytes() > FAN_IN * self.store().block_bytes() {
            self.begin_merge(2);
        } else {
            return false;
        }
        true
    }

    /// Returns the sum as one chunk or as one run, after whatever [steps](Self::step) remain.
    pub fn finish(mut self) -> RowSet {
        while self.step(1) {}
        if self.runs.iter().any(|signed| signed.is_negated) {
            self.begin_merge(1);
        }
        self.finish_within(1)
    }

    /// Returns the sum as one chunk or as at most `max_runs` runs, after whatever [steps](Self::step) remain.
    pub fn finish_within(mut self, max_runs: usize) -> RowSet {
        while self.step(max_runs) {}
        let small_bytes = self.store().small_bytes();
        if !self.runs.is_empty() {
            let set = RowSet { chunk: self.no_rows, runs: self.runs, order: self.order, is_content: false };
            return if set.value_bytes() <= small_bytes { set.to_chunk().into() } else { set };
        }
        let rows = match &self.unsorted[..] {
            [] => self.no_rows,
            _ if !self.order.is_empty() => self.take_sorted(),
            [rows] if self.is_consolidated => rows.clone(),
            parts => Chunk::concat(parts).consolidate(),
        };
        // This fails if the diffs could overflow, so that readers can count or consolidate the rows without checks.
        diffs::volume(rows.diffs());
        rows.into()
    }

    /// Returns the rows in pieces of bounded size, without adding them up.
    pub fn into_pieces(self) -> impl Iterator<Item = Chunk> + Send {
        let Self { unsorted, runs, order, merging, .. } = self;
        let (rest, merged) = merging.map(|merging| (merging.input, merging.output.finish().into())).unzip();
        let runs = runs.into_iter().chain(merged).flat_map(move |run| RunMerge::new(vec![run], &order));
        unsorted.into_iter().chain(rest.into_iter().flatten()).chain(runs).filter(|rows| !rows.is_empty())
    }

    /// The memory that reading the runs takes, which is a block of each.
    fn reading_bytes(&self) -> usize {
        self.runs.iter().map(|signed| signed.run.largest_block_bytes()).sum()
    }

    fn store(&self) -> &RowStore {
        self.charge.store()
    }

    fn push_chunk(&mut self, rows: Chunk, is_consolidated: bool) {
        if rows.is_empty() {
            return;
        }
        self.is_consolidated = is_consolidated && self.unsorted.is_empty();
        self.charge.set(self.charge.bytes() + rows.heap_bytes());
        self.unsorted.push(rows);
        if !self.charge.is_due() {
            return;
        }
        let rows = self.take_sorted();
        let len = rows.len();
        self.add_run(rows);

        // Merge twice as many rows as come, while there are many runs. Rows that repeat or cancel then take no more
        // than a fixed multiple of the room for their sum.
        if self.merging.is_none() && self.runs.len() >= 2 * FAN_IN {
            self.begin_merge(FAN_IN);
        }
        let mut merged = 0;
        while self.merging.is_some() && merged < 2 * len {
            merged += self.continue_merge().max(1);
        }
    }

    fn take_sorted(&mut self) -> Chunk {
        let rows = sort_and_sum(&Chunk::concat(&std::mem::take(&mut self.unsorted)), &self.order);
        self.charge.set(0);
        rows
    }

    fn add_run(&mut self, sorted: Chunk) {
        let mut builder = SortedRunBuilder::new(self.store());
        builder.push(sorted);
        self.keep(builder.finish());
        self.store().check_room(self.runs.iter().map(|signed| signed.run.packed_bytes()).sum());
    }

    fn keep(&mut self, run: Arc<SortedRun>) {
        self.runs.extend(Some(run).filter(|run| !run.is_empty()).map(SignedRun::from));
    }

    /// Begins to merge the smallest `count` runs, or as many as can be merged at once.
    fn begin_merge(&mut self, count: usize) {
        self.runs.sort_by_key(|signed| signed.run.value_bytes());
        // A block has at least one row, so one of very wide rows takes the room of many.
        let block_bytes = self.store().block_bytes();
        let room_bytes = self.store().spare_blocks().clamp(MIN_FAN_IN, FAN_IN) * block_bytes;
        let mut taken_bytes = 0;
        let mut taken = 0;
        for SignedRun { run, .. } in self.runs.iter().take(count) {
            let bytes = run.largest_block_bytes().max(block_bytes);
            if taken >= 2 && taken_bytes + bytes > room_bytes {
                break;
            }
            taken_bytes += bytes;
            taken += 1;
        }
        let runs = Vec::from_iter(self.runs.drain(..taken));
        let mut charge = SorterCharge::new(self.store());
        charge.set(taken_bytes);
        self.merging = Some(MergeInProgress {
            value_bytes: runs.iter().map(|signed| signed.run.value_bytes()).sum(),
            input: RunMerge::new(runs, &self.order),
            output: SortedRunBuilder::new(self.store()),
            _charge: charge,
        });
    }

    /// Merges about one block, and returns the number of rows that came of it.
    fn continue_merge(&mut self) -> usize {
        let merging = self.merging.as_mut().expect("a merge is in progress");
        let Some(rows) = merging.input.next() else {
            let merged = self.merging.take().expect("a merge is in progress").output.finish();
            self.keep(merged);
            return 0;
        };
        let len = rows.len();
        merging.output.push(rows);
        len
    }
}
