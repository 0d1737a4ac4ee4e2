//! Merges several runs into one, a piece at a time, on whichever thread has time for it.
//!
//! Runs carry no times. Every reader holds back physical compaction at the first time that it has yet to read, so runs
//! are merged only when no reader needs to tell them apart. Merging is therefore the only compaction that is needed.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use deltaflow_model::CommitTime;
use deltaflow_model::containment::{contain, escalate};

use super::cursor::MergeCursor;
use super::format::{RunFormat, Sorted};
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
    split: Option<Split>,
}

/// Takes out of one run the retractions and replacements that can be moved to before some older runs.
struct Split {
    /// A row stays if any of these has its key.
    passed: Vec<Arc<Run>>,
    moved: Run,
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
            progress: Mutex::new(MergeProgress { unmerged, merged: Run::new(runs[0].memory()), split: None }),
            is_done: false.into(),
            failure: OnceLock::new(),
        }
    }

    /// Rewrites `run` without those of its retractions and replacements whose keys none of the `passed` runs has.
    pub(super) fn splitting(format: &Arc<RunFormat>, run: &Arc<Run>, passed: &[Arc<Run>]) -> Self {
        let merge = Self::new(format, std::slice::from_ref(run), CommitTime::default());
        merge.progress().split = Some(Split { passed: passed.to_vec(), moved: Run::new(run.memory()) });
        merge
    }

    /// The rows that a finished [split](Self::splitting) has taken out, if there are any.
    pub(super) fn take_moved(&self) -> Option<Arc<Run>> {
        self.progress().split.take().map(|split| split.moved).filter(|moved| moved.len() > 0).map(Arc::new)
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

    fn merge_piece(&self, MergeProgress { unmerged, merged, split }: &mut MergeProgress) {
        if unmerged.is_done() {
            self.is_done.store(true, Ordering::Relaxed);
        } else if let Some(Split { passed, moved }) = split {
            let (ranks, rows) = unmerged.take_from_one_run(8 * PAGE_ROWS);
            let piece = Sorted { ranks, rows };
            let mut moves = Vec::from_iter(piece.rows.diffs().iter().map(|&diff| diff <= 0));
            let candidates = Vec::from_iter(piece.rows.positions().filter(|&row| moves[row as usize]));
            let ranks = Vec::from_iter(candidates.iter().map(|&row| piece.ranks[row as usize]));
            for run in passed {
                run.for_each_held(&ranks, |candidate| moves[candidates[candidate] as usize] = false);
            }
            let (moving, staying): (Vec<u32>, Vec<u32>) = piece.rows.positions().partition(|&row| moves[row as usize]);
            moved.push_rows(&self.format, &piece.gather(&moving));
            merged.push_rows(&self.format, &piece.gather(&staying));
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
