//! Makes a [background job](BackgroundJob) of work that goes in steps, and that may read pages and fail.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use deltaflow_model::containment::{contain, escalate};
use deltaflow_model::work::WorkAccount;

use crate::format::StateFormat;
use crate::memory::MemoryBudget;
use crate::trace::merge_thread::BackgroundJob;

/// Work that writes no more than this never waits for room, so that ticks' small runs do not pile up.
const NEGLIGIBLE_BYTES: usize = 4 << 20;

/// Work on runs, each step of which takes about a millisecond.
pub(crate) trait Steps: Send {
    /// Takes one step, or returns `false` if none is left.
    fn step(&mut self) -> bool;
}

/// Some [`Steps`] that any thread may carry on.
pub(crate) struct Stepwise<Progress> {
    /// The [weight](deltaflow_model::weight) of the input runs.
    weight: usize,
    /// The expected size of the output, which is held beside the input until the work ends.
    output_bytes: usize,
    has_begun: AtomicBool,
    memory: Arc<MemoryBudget>,
    /// The format whose owner pays for the work.
    format: Arc<StateFormat>,
    progress: Mutex<Progress>,
    is_done: AtomicBool,
    /// Why the work cannot be done, for example because a row's count overflows.
    failure: OnceLock<String>,
}

impl<Progress: Steps> Stepwise<Progress> {
    pub(crate) fn of(progress: Progress, weight: usize, format: &Arc<StateFormat>, memory: &Arc<MemoryBudget>) -> Self {
        Self {
            weight,
            output_bytes: 0,
            has_begun: false.into(),
            memory: Arc::clone(memory),
            format: Arc::clone(format),
            progress: Mutex::new(progress),
            is_done: false.into(),
            failure: OnceLock::new(),
        }
    }

    /// Makes the work wait for room for so much output.
    pub(crate) fn writing(self, output_bytes: usize) -> Self {
        Self { output_bytes, ..self }
    }

    /// Takes the steps that are left, and returns their outcome.
    pub(crate) fn outcome(&self) -> Result<MutexGuard<'_, Progress>, String> {
        self.complete();
        let progress = self.progress();
        self.failure.get().cloned().map_or(Ok(progress), Err)
    }

    /// If a disk error ended the work on another thread, this fails the calling worker too.
    fn progress(&self) -> MutexGuard<'_, Progress> {
        self.progress.lock().unwrap_or_else(|_| escalate("spilled state could not be read for a merge"))
    }
}

impl<Progress: Steps> BackgroundJob for Stepwise<Progress> {
    fn weight(&self) -> usize {
        self.weight
    }

    fn memory(&self) -> &MemoryBudget {
        &self.memory
    }

    fn has_room(&self) -> bool {
        self.output_bytes <= NEGLIGIBLE_BYTES
            || match self.has_begun.load(Ordering::Relaxed) {
                true => !self.memory.is_out_of_room(),
                false => self.memory.has_room_for(self.output_bytes),
            }
    }

    /// Any reader of an arrangement may call this, in the middle of a change to the spine, so a failure is stored for
    /// [`outcome`](Stepwise::outcome) instead of unwinding.
    fn advance(&self) {
        let _charged = self.format.owner.get().map(WorkAccount::charge);
        let progress = &mut *self.progress();
        self.has_begun.store(true, Ordering::Relaxed);
        if !self.is_over() {
            let goes_on = contain(|| progress.step()).unwrap_or_else(|reason| {
                self.failure.get_or_init(|| reason);
                false
            });
            self.is_done.store(!goes_on, Ordering::Relaxed);
        }
    }

    fn is_over(&self) -> bool {
        self.is_done.load(Ordering::Relaxed) || self.progress.is_poisoned()
    }
}
