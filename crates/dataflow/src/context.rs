//! The configuration, statistics and report callback that the engine shares with its threads.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use deltaflow_ir::Place;
use deltaflow_model::{CommitTime, ViewId, containment};

use crate::operators::WorkingMemory;
use crate::wiring::LocalWorkers;
use crate::worker::ProcessEvents;
use crate::{
    CrashRecord, EngineReport, MemoryBudget, TableSizes, TableSketches, TableSnapshots, WorkerState, WorkerStats,
};

/// The state that all of the engine's threads share.
pub(crate) struct EngineContext {
    pub(crate) place: Place,
    /// The number of workers in this process.
    pub(crate) threads: usize,
    pub(crate) local_workers: Arc<LocalWorkers>,
    pub(crate) events: parking_lot::Mutex<ProcessEvents>,
    /// See [`Shape::slice_work`](crate::Shape::slice_work).
    pub(crate) slice_work: Duration,
    /// See [`Shape::scramble_seed`](crate::Shape::scramble_seed).
    pub(crate) scramble_seed: Option<u64>,
    /// See [`Shape::key_tables`](crate::Shape::key_tables).
    pub(crate) key_tables: TableSizes,
    pub(crate) stopping: AtomicBool,
    pub(crate) memory: Arc<MemoryBudget>,
    pub(crate) working_memory: Arc<WorkingMemory>,
    pub(crate) crash_record: Option<Arc<CrashRecord>>,
    pub(crate) stats: Mutex<BTreeMap<usize, WorkerStats>>,
    /// See [`Engine::sent_before`](crate::Engine::sent_before).
    pub(crate) sent_before: Mutex<BTreeMap<ViewId, CommitTime>>,
    /// The state that an install restores, by the install's number and the worker's index, until the worker takes it.
    pub(crate) restored: Mutex<BTreeMap<(u64, usize), WorkerState>>,
    pub(crate) sketches: TableSketches,
    pub(crate) snapshots: TableSnapshots,
    pub(crate) report: Box<dyn Fn(EngineReport) + Send + Sync>,
}

impl EngineContext {
    /// Replaces one worker's statistics.
    pub(crate) fn publish(&self, stats: WorkerStats) {
        lock(&self.stats).insert(stats.worker, stats);
    }

    /// Runs `body`. A panic, which is how timely signals a lost peer, is reported as a failure and stops the other
    /// threads.
    pub(crate) fn guard(&self, body: impl FnOnce()) {
        if let Err(panic) = catch_unwind(AssertUnwindSafe(body))
            && !self.stopping.swap(true, Ordering::Relaxed)
        {
            (self.report)(EngineReport::Failed(containment::describe(&*panic).into()));
        }
    }
}

/// Locks a mutex that is never poisoned.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics while it holds the lock")
}
