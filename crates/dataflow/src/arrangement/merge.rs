//! Merges some runs into one, a piece at a time, on whichever thread has the time.
//!
//! Runs carry no times. Every reader holds back physical compaction at the first time it has yet to read, so runs only
//! meet here when no one could tell them apart any more, and merging them is all the compaction there is.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use deltaflow_model::CommitTime;
use deltaflow_model::containment::{contain, escalate};

use super::cursor::MergeCursor;
use super::format::RunFormat;
use super::memory::MemoryBudget;
use super::page::PAGE_ROWS;
use super::run::Run;
use super::waste::forgotten_rows;

pub(super) struct Merge {
    /// The [weight](deltaflow_model::weight) of the runs that go in.
    pub(super) weight: usize,
    pub(super) memory: Arc<MemoryBudget>,
    format: Arc<RunFormat>,
    since: CommitTime,
    progress: Mutex<MergeProgress>,
    is_done: AtomicBool,
    /// Why the runs cannot be merged, such as that the copies of a row add up to too many.
    failure: OnceLock<String>,
}

struct MergeProgress {
    unmerged: MergeCursor,
    merged: Run,
}

impl Merge {
    /// Of `runs`, oldest first. A schedule's changes that were due before `since` are left out, and so are
    /// contenders that can no longer win.
    pub(super) fn new(format: &Arc<RunFormat>, runs: &[Arc<Run>], since: CommitTime) -> Self {
        let unmerged = MergeCursor::new(format, runs, |run| forgotten_rows(format, run, since)..run.len());
        Self {
            weight: runs.iter().map(|run| run.weight()).sum(),
            memory: Arc::clone(runs[0].memory()),
            format: Arc::clone(format),
            since,
            progress: Mutex::new(MergeProgress { unmerged, merged: Run::new(runs[0].memory()) }),
            is_done: false.into(),
            failure: OnceLock::new(),
        }
    }

    /// Merges one piece, if any is left. Any reader of an arrangement may come to do this, in the middle of a change to
    /// the spine, so a failure is kept for [`finish`](Self::finish) and does not unwind.
    pub(super) fn advance(&self) {
        let progress = &mut *self.progress();
        if self.failure.get().is_none()
            && let Err(reason) = contain(|| self.merge_piece(progress))
        {
            self.failure.get_or_init(|| reason);
            self.is_done.store(true, Ordering::Relaxed);
        }
    }

    fn merge_piece(&self, MergeProgress { unmerged, merged }: &mut MergeProgress) {
        if unmerged.is_done() {
            self.is_done.store(true, Ordering::Relaxed);
        } else if let Some(candidates) = self.format.candidates {
            let rows = self.format.sort(&unmerged.next().expect("some rows are left"));
            merged.push_rows(&self.format, &candidates.thin(&self.format, rows, self.since));
        } else if let Some(page) = unmerged.pass_until_page(4 * PAGE_ROWS) {
            // Rows that arrive nearly in order, as serial numbers and due times do, are taken over page by page.
            merged.push_page(page);
        } else {
            let (ranks, rows) = unmerged.take_passed();
            merged.push_rows(&self.format, &self.format.merge(&rows, &ranks));
        }
    }

    pub(super) fn complete(&self) {
        while !self.is_over() {
            self.advance();
        }
    }

    /// Whether [`finish`](Self::finish) has nothing to wait for.
    pub(super) fn is_over(&self) -> bool {
        self.is_done.load(Ordering::Relaxed) || self.progress.is_poisoned()
    }

    /// Does whatever is left to do, and gives up the run, unless all its rows have cancelled.
    pub(super) fn finish(&self) -> Result<Option<Arc<Run>>, String> {
        self.complete();
        let merged = &mut self.progress().merged;
        if let Some(reason) = self.failure.get() {
            return Err(reason.clone());
        }
        Ok((merged.len() > 0).then(|| Arc::new(std::mem::replace(merged, Run::new(&self.memory)))))
    }

    /// A disk that has failed a merge on another thread fails its worker too.
    fn progress(&self) -> MutexGuard<'_, MergeProgress> {
        self.progress.lock().unwrap_or_else(|_| escalate("spilled state could not be read for a merge"))
    }
}
