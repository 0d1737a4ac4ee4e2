//! Computes a view's content from the base of its history and the updates around that, for a reader or for a new base.
//!
//! The base of a small view is one chunk. That of a large view also has a few sorted runs, each several times the size
//! of the next, as in a log-structured merge tree. Readers share the runs, and sort only the latest changes themselves.

use std::sync::Arc;

use deltaflow_dataflow::{ChangeSet, Changes, RowSet, RowSorter, RowStore, SortedRun};
use deltaflow_model::{Code, CommitTime, Diff, Error, diffs};

use super::update::Update;

/// A new base keeps each run that is more than this many times the size of all that is newer. A view of a hundred
/// million rows then has about seven runs.
const RUN_RATIO: usize = 4;
/// A reader holds a block of each run, so beyond this many, the smallest are merged for it first.
const MAX_RUNS_READ: usize = 12;

/// A view's whole content at one time. It is immutable, and stays readable however long it is held.
#[derive(Clone, Debug)]
pub struct Content {
    /// The complete time as of which the view was read.
    pub time: CommitTime,
    /// The view's rows.
    pub rows: RowSet,
    /// The errors that computing the view has raised, with their counts. While there are any, reads should fail.
    pub errors: Vec<(Diff, Error)>,
}

/// The base and updates that add up to a view's [`Content`], so that they can be summed without holding a lock.
pub(super) struct DeferredContent {
    pub(super) time: CommitTime,
    pub(super) base: Arc<Update>,
    pub(super) updates: Vec<Arc<Update>>,
}

impl DeferredContent {
    /// The weight of the base and the updates.
    pub(super) fn weight(&self) -> usize {
        self.updates.iter().fold(self.base.weight(), |sum, update| sum + update.cost())
    }

    /// How many rows the view skips.
    pub(super) fn skipped(&self) -> Diff {
        let change: Diff = self.updates.iter().map(|update| update.skipped()).sum();
        self.base.skipped() + if self.time < self.base.time() { -change } else { change }
    }

    /// Sums the base and the updates.
    ///
    /// For example, with a base at time 10 and updates at 8, 10 and 12, the content at 12 is the base plus the update
    /// at 12, and the content at 8 is the base minus the update at 10.
    pub(super) fn read(self, store: &RowStore) -> Content {
        let (mut sorter, mut errors) = self.sum_without_runs(store);
        errors.retain(|(_, error)| !error.is_skipped_row());
        self.base.runs().iter().for_each(|run| sorter.push_run(run.clone()));
        Content { time: self.time, rows: sorter.finish_within(MAX_RUNS_READ).into_content(), errors }
    }

    /// Folds the updates into the base. It gives up, and returns `None`, as soon as the result is no longer `wanted`.
    ///
    /// For example, if the base has runs of 1000, 30 and 5 MB and the updates come to 3 MB, then those are merged with
    /// the last two runs, and the first is kept as it is, unless the base `is_merged_whole`.
    pub(super) fn into_base(
        self,
        store: &RowStore,
        is_merged_whole: bool,
        wanted: impl Fn() -> bool,
    ) -> Option<Arc<Update>> {
        assert!(self.time >= self.base.time(), "a base only moves forward");
        let (mut sorter, errors) = self.sum_without_runs(store);
        let mut kept: Vec<Arc<SortedRun>> = self.base.runs().to_vec();
        while let Some(run) =
            kept.pop_if(|run| is_merged_whole || run.value_bytes() <= RUN_RATIO * sorter.value_bytes())
        {
            sorter.push_run(run);
        }
        while sorter.step(1) {
            wanted().then_some(())?;
        }
        let rows = if kept.is_empty() { sorter.finish().into_content() } else { sorter.finish() };
        Some(Arc::new(Update::on_top_of(kept, self.time, &ChangeSet { rows, errors }, 0)))
    }

    /// Adds up everything but the runs of the base.
    fn sum_without_runs(&self, store: &RowStore) -> (RowSorter, Vec<(Diff, Error)>) {
        let Changes { rows, mut errors } = self.base.unpack();
        let mut sorter = RowSorter::new(store, &rows);
        sorter.push_consolidated(rows);
        let is_backwards = self.time < self.base.time();
        for changes in self.updates.iter().map(|update| update.changes_with_skipped()) {
            sorter.push_set(&changes.rows, is_backwards);
            errors.extend(changes.errors.into_iter().map(|(diff, it)| (if is_backwards { -diff } else { diff }, it)));
        }
        (sorter, consolidate_errors(errors))
    }
}

impl Content {
    /// Returns the changes that turn the first `width` columns of `earlier` into those of this content. It takes a pass
    /// over both, and [fails](deltaflow_model::containment::fail) if `store` has no room.
    pub fn less(self, earlier: Self, width: usize, store: &RowStore) -> ChangeSet {
        let mut sorter = RowSorter::new(store, &self.rows.chunk().project(0..width));
        self.rows.stream().for_each(|rows| sorter.push(rows.project(0..width)));
        earlier.rows.stream().for_each(|rows| sorter.push(rows.project(0..width).negate()));
        let retracted = earlier.errors.into_iter().map(|(copies, error)| (-copies, error));
        ChangeSet {
            rows: sorter.finish(),
            errors: consolidate_errors(self.errors.into_iter().chain(retracted).collect()),
        }
    }
}

/// Adds up the copies of each error, and leaves out the errors that have none.
///
/// It works in place, since a view may hold hundreds of thousands of errors.
pub(crate) fn consolidate_errors(mut errors: Vec<(Diff, Error)>) -> Vec<(Diff, Error)> {
    fn key((_, error): &(Diff, Error)) -> (Code, &str) {
        (error.code, &error.message)
    }
    errors.sort_unstable_by(|this, that| key(this).cmp(&key(that)));
    errors.dedup_by(|next, sum| {
        let is_same = key(next) == key(sum);
        if is_same {
            sum.0 = diffs::add(sum.0, next.0);
        }
        is_same
    });
    errors.retain(|(diff, _)| *diff != 0);
    errors
}
