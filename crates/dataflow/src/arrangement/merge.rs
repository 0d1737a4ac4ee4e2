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
use super::merge_thread::BackgroundJob;
use super::page::PAGE_ROWS;
use super::run::Run;
use super::search::RunSearch;
use super::waste::forgotten_rows;

pub(super) struct Merge {
    /// The [weight](deltaflow_model::weight) of the input runs.
    weight: usize,
    memory: Arc<MemoryBudget>,
    format: Arc<RunFormat>,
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
    /// A row stays unless one of these has its key.
    targets: Vec<Arc<Run>>,
    /// A row stays if any of these has its key.
    passed: Vec<Arc<Run>>,
    moved: Run,
}

impl Merge {
    /// Prepares to merge `runs`, which are given oldest first. The merge drops the rows that expire before
    /// `since`, a schedule's changes that were due before it, and the top-k candidates that can no longer win.
    pub(super) fn new(format: &Arc<RunFormat>, runs: &[Arc<Run>], since: CommitTime) -> Self {
        let unmerged = MergeCursor::new(format, runs, |run| forgotten_rows(format, run, since)..run.len());
        let unmerged = unmerged.without_expired(since);
        Self {
            weight: runs.iter().map(|run| run.weight()).sum(),
            memory: Arc::clone(runs[0].memory()),
            format: Arc::clone(format),
            progress: Mutex::new(MergeProgress { unmerged, merged: Run::new(runs[0].memory()), split: None }),
            is_done: false.into(),
            failure: OnceLock::new(),
        }
    }

    /// Rewrites `run` without those of its retractions and replacements whose keys are in some of the `targets` and in
    /// none of the `passed` runs.
    pub(super) fn splitting(
        format: &Arc<RunFormat>,
        run: &Arc<Run>,
        targets: &[Arc<Run>],
        passed: &[Arc<Run>],
    ) -> Self {
        let merge = Self::new(format, std::slice::from_ref(run), CommitTime::default());
        let moved = Run::new(run.memory());
        merge.progress().split = Some(Split { targets: targets.to_vec(), passed: passed.to_vec(), moved });
        merge
    }

    /// The rows that a finished [split](Self::splitting) has taken out, if there are any.
    pub(super) fn take_moved(&self) -> Option<Arc<Run>> {
        self.progress().split.take().map(|split| split.moved).filter(|moved| moved.len() > 0).map(Arc::new)
    }

    fn merge_piece(&self, MergeProgress { unmerged, merged, split }: &mut MergeProgress) {
        if unmerged.is_done() {
            self.is_done.store(true, Ordering::Relaxed);
        } else if let Some(Split { targets, passed, moved }) = split {
            let (ranks, rows) = unmerged.take_from_one_run(8 * PAGE_ROWS);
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
            let candidates = self.format.candidates_among(&self.format.groups(rows.clone()));
            merged.push_rows(&self.format, &rows.gather(&candidates.expect("the format keeps candidates")));
        } else if let Some(page) = unmerged.pass_until_page(4 * PAGE_ROWS) {
            // Where rows arrive nearly in order, as serial numbers and due times do, whole pages are reused unchanged.
            merged.push_page(page);
        } else {
            let (ranks, rows) = unmerged.take_passed();
            merged.push_rows(&self.format, &self.format.merge(&rows, &ranks));
        }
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

impl BackgroundJob for Merge {
    fn weight(&self) -> usize {
        self.weight
    }

    fn memory(&self) -> &MemoryBudget {
        &self.memory
    }

    /// Merges one piece, if any is left. Any reader of an arrangement may call this, in the middle of a change to the
    /// spine, so a failure is stored for [`finish`](Merge::finish) instead of unwinding.
    fn advance(&self) {
        let progress = &mut *self.progress();
        if self.failure.get().is_none()
            && let Err(reason) = contain(|| self.merge_piece(progress))
        {
            self.failure.get_or_init(|| reason);
            self.is_done.store(true, Ordering::Relaxed);
        }
    }

    fn is_over(&self) -> bool {
        self.is_done.load(Ordering::Relaxed) || self.progress.is_poisoned()
    }
}
