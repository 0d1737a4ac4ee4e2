//! Merges several runs into one, a piece at a time, on whichever thread has time for it.
//!
//! Runs carry no times. Every reader holds back physical compaction at the first time that it has yet to read, so runs
//! are merged only when no reader needs to tell them apart. Merging is therefore the only compaction that is needed.

use std::sync::Arc;

use deltaflow_model::CommitTime;
use deltaflow_model::work::{self, Work};

use crate::StateSize;
use crate::format::{Sorted, StateFormat};
use crate::run::Run;
use crate::run::cursor::MergeCursor;
use crate::run::page::PAGE_ROWS;
use crate::run::search::RunSearch;
use crate::trace::stepwise::{Steps, Stepwise};
use crate::trace::waste::forgotten_rows;

pub(crate) type Merge = Stepwise<MergeProgress>;

pub(crate) struct MergeProgress {
    format: Arc<StateFormat>,
    unmerged: MergeCursor,
    /// How many rows of a schedule are passed over, since they were due long ago.
    forgotten_rows: usize,
    merged: Run,
    split: Option<Split>,
}

/// Takes out of one run the retractions and replacements that can be moved to before some older runs.
struct Split {
    /// A row stays unless one of these has its key.
    targets: Vec<Arc<Run>>,
    /// A row stays if any of these has its key.
    passed: Vec<Arc<Run>>,
    moved: Run,
}

impl Merge {
    /// Prepares to merge `runs`, which are given oldest first. The merge drops the rows that expire before
    /// `since`, a schedule's changes that were due before it, and the top-k candidates that can no longer win.
    pub(crate) fn new(format: &Arc<StateFormat>, runs: &[Arc<Run>], since: CommitTime) -> Self {
        MergeProgress::new(format, runs, since).into_job(runs, since)
    }

    /// Rewrites `run` without those of its retractions and replacements whose keys are in some of the `targets` and in
    /// none of the `passed` runs.
    pub(crate) fn splitting(
        format: &Arc<StateFormat>,
        run: &Arc<Run>,
        targets: &[Arc<Run>],
        passed: &[Arc<Run>],
    ) -> Self {
        let runs = std::slice::from_ref(run);
        let split = Split { targets: targets.to_vec(), passed: passed.to_vec(), moved: Run::new(run.memory()) };
        MergeProgress { split: Some(split), ..MergeProgress::new(format, runs, CommitTime::default()) }
            .into_job(runs, CommitTime::default())
    }

    /// The rows that a finished [split](Self::splitting) has taken out, if there are any.
    pub(crate) fn take_moved(&self) -> Option<Arc<Run>> {
        self.outcome().ok()?.split.take().map(|split| split.moved).filter(|moved| moved.len() > 0).map(Arc::new)
    }

    /// Completes the merge and returns the merged run, or `None` if all its rows cancelled.
    pub(crate) fn finish(&self) -> Result<Option<Arc<Run>>, String> {
        let merged = &mut self.outcome()?.merged;
        let empty = Run::new(merged.memory());
        Ok((merged.len() > 0).then(|| Arc::new(std::mem::replace(merged, empty))))
    }
}

impl MergeProgress {
    fn new(format: &Arc<StateFormat>, runs: &[Arc<Run>], since: CommitTime) -> Self {
        let forgotten = std::cell::Cell::new(0);
        let unmerged = MergeCursor::new(format, runs, |run| {
            let first = forgotten_rows(format, run, since);
            forgotten.update(|rows| rows + first);
            first..run.len()
        });
        Self {
            forgotten_rows: forgotten.get(),
            format: Arc::clone(format),
            unmerged: unmerged.without_expired(since),
            merged: Run::new(runs[0].memory()),
            split: None,
        }
    }

    fn into_job(self, runs: &[Arc<Run>], since: CommitTime) -> Merge {
        let format = Arc::clone(&self.format);
        let size: StateSize = runs.iter().map(|run| run.size()).sum();
        let expired_rows = format.expiry.map_or(0, |_| runs.iter().map(|run| run.expired_rows(since)).sum());
        let dead_rows = self.forgotten_rows + expired_rows + if format.is_schedule() { 0 } else { size.undone_rows() };
        let output_bytes = size.bytes / size.rows.max(1) * size.rows.saturating_sub(dead_rows);
        Merge::of(self, runs.iter().map(|run| run.weight()).sum(), &format, runs[0].memory()).writing(output_bytes)
    }
}

impl Steps for MergeProgress {
    fn step(&mut self) -> bool {
        let Self { unmerged, merged, split, .. } = self;
        if unmerged.is_done() {
            return false;
        } else if let Some(Split { targets, passed, moved }) = split {
            let (ranks, rows) = unmerged.take_from_one_run(8 * PAGE_ROWS);
            work::count(Work::RowsMerged, rows.len());
            let piece = Sorted { ranks, rows };
            let candidates = piece.rows.positions().filter(|&row| piece.rows.diffs()[row as usize] <= 0);
            let candidates = Vec::from_iter(candidates);
            let ranks = Vec::from_iter(candidates.iter().map(|&row| piece.ranks[row as usize]));
            let mut search = RunSearch::new(&ranks);
            let mut moves = vec![false; piece.rows.len()];
            for (runs, does_move) in [(targets, true), (passed, false)] {
                for run in runs {
                    search.in_run(run, |candidate, _, _| moves[candidates[candidate] as usize] = does_move);
                }
            }
            let (moving, staying): (Vec<u32>, Vec<u32>) = piece.rows.positions().partition(|&row| moves[row as usize]);
            moved.push_rows(&self.format, &piece.gather(&moving));
            merged.push_rows(&self.format, &piece.gather(&staying));
        } else if self.format.candidates_for.is_some() {
            let rows = self.format.sort(&unmerged.next().expect("some rows are left"));
            work::count(Work::RowsMerged, rows.rows.len());
            let candidates = self.format.candidates_among(&self.format.groups(rows.clone()));
            merged.push_rows(&self.format, &rows.gather(&candidates.expect("the format keeps candidates")));
        } else if let Some(page) = unmerged.pass_until_page(4 * PAGE_ROWS) {
            // Where rows arrive nearly in order, as serial numbers and due times do, whole pages are reused unchanged.
            merged.push_page(page);
        } else {
            let (ranks, rows) = unmerged.take_passed();
            work::count(Work::RowsMerged, rows.len());
            merged.push_rows(&self.format, &self.format.merge(&rows, &ranks));
        }
        true
    }
}
