//! Merges several runs into one, a piece at a time, on whichever thread has time for it.
//!
//! Runs carry no times. Every reader holds back physical compaction at the first time that it has yet to read, so runs
//! are merged only when no reader needs to tell them apart. Merging is therefore the only compaction that is needed.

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
    /// The [weight](deltaflow_model::weight) of the input runs.
    pub(super) weight: usize,
    pub(super) memory: Arc<MemoryBudget>,
    format: Arc<RunFormat>,
    since: CommitTime,
    progress: Mutex<MergeProgress>,
    is_done: AtomicBool,
    /// Why the runs cannot be merged, for example because a row's count overflows.
    failure: OnceLock<String>,
}

struct MergeProgress {
    unmerged: MergeCursor,
    merged: Run,
}

impl Merge {
    /// Prepares to merge `runs`, which are given oldest first. The merge drops a schedule's changes that were due
    /// before `since`, and the top-k candidates that can no longer win.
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

    /// Merges one piece, if any is left. Any reader of an arrangement may call this, in the middle of a change to the
    /// spine, so a failure is stored for [`finish`](Self::finish) instead of unwinding.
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
            // Where rows arrive nearly in order, as serial numbers and due times do, whole pages are reused unchanged.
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

    /// Completes the merge and returns the merged run, or `None` if all its rows cancelled.
    pub(super) fn finish(&self) -> Result<Option<Arc<Run>>, String> {
        self.complete();
        let merged = &mut self.progress().merged;
        if let Some(reason) = self.failure.get() {
            return Err(reason.clone());
        }
        Ok((merged.len() > 0).then(|| Arc::new(std::mem::replace(merged, Run::new(&self.memory)))))
    }

    /// Locks the merge's progress. If a disk error ended the merge on another thread, this fails the calling worker
    /// too.
    fn progress(&self) -> MutexGuard<'_, MergeProgress> {
        self.progress.lock().unwrap_or_else(|_| escalate("spilled state could not be read for a merge"))
    }
}
