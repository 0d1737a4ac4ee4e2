//! The resources that a node provides to each replica that it takes part in.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use deltaflow_dataflow::{CrashRecord, MemoryBudget, Shape, TableSizes, WorkerStats};
use deltaflow_ir::Place;
use deltaflow_log::{Clock, Log, SequencerLink, SystemClock};
use deltaflow_memory::LEAST_BUDGET_BYTES;
use deltaflow_model::Error;
use tokio::sync::watch;

use crate::Topology;
use crate::checkpoint::CheckpointFolder;
use crate::stats::{MemoryUse, Usage};
use crate::threads::blocking;

/// The shortest interval between checkpoints. Costly ones are put off for as long as a restart could soon replay the log.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(5);
/// The most log that a late view may keep from being trimmed, however large the worker's disk is. The stores' disks may
/// be smaller, and a restart replays it all. It is about a quarter of an hour of 400,000 narrow rows a second.
pub(crate) const MAX_HELD_LOG_BYTES: u64 = 16 << 30;
/// This adds little to the time for which an operation must be pending before the disk counts as hung.
const PROBE_DISK_EVERY: Duration = Duration::from_secs(5);

/// A node's connection to the log, its checkpoint folder and its memory budget.
#[derive(Clone)]
pub struct Host {
    pub(crate) place: Place,
    /// The topology of the node's pool of workers, or `None` if the node is not part of a cluster.
    topology: Option<watch::Receiver<Topology>>,
    pub(crate) log: Log,
    pub(crate) link: SequencerLink,
    pub(crate) folder: Arc<CheckpointFolder>,
    pub(crate) checkpoint_every: Duration,
    pub(crate) max_held_log_bytes: u64,
    pub(crate) memory: Arc<MemoryBudget>,
    pub(crate) key_tables: TableSizes,
    data: PathBuf,
    crash_record: PathBuf,
    /// The file that counts the starts of a replica since the last one that lasted.
    pub(crate) failed_starts: PathBuf,
}

impl Host {
    /// Creates a host that keeps its checkpoints under `data`, with any state that does not fit in `memory_bytes`.
    /// Everything in that folder can be recomputed from the log.
    pub fn new(log: Log, link: SequencerLink, data: &Path, memory_bytes: usize) -> Self {
        Self::within(log, link, data, memory_budget(data, memory_bytes))
    }

    /// Like [`new`](Self::new), for a process that has made its [`memory_budget`] already.
    pub fn within(log: Log, link: SequencerLink, data: &Path, memory: Arc<MemoryBudget>) -> Self {
        let folder = CheckpointFolder::new(data.join("checkpoints"));
        let crash_record = data.join("crashes");
        Self {
            place: Place::default(),
            topology: None,
            log,
            link,
            folder,
            checkpoint_every: CHECKPOINT_EVERY,
            max_held_log_bytes: MAX_HELD_LOG_BYTES,
            memory,
            key_tables: TableSizes::USUAL,
            data: data.into(),
            crash_record,
            failed_starts: data.join("failed-starts"),
        }
    }

    pub(crate) fn at(self, place: Place, topology: watch::Receiver<Topology>) -> Self {
        Self { place, topology: Some(topology), ..self }
    }

    /// The number that identifies the node's pool of workers.
    pub(crate) fn pool(&self) -> usize {
        self.topology.as_ref().map_or(0, |topology| topology.borrow().pool)
    }

    /// Whether the node's pool serves. Otherwise it stands by, and must not disturb the pool that does.
    pub(crate) fn is_serving(&self) -> bool {
        self.topology.as_ref().is_none_or(|topology| topology.borrow().is_serving)
    }

    /// Does a little `work` on the node's disk. It runs on another thread and is timed, so that a disk which hangs is
    /// noticed, and the caller can still be cancelled.
    pub(crate) async fn on_disk<T: Send + 'static>(&self, work: impl FnOnce(&Self) -> T + Send + 'static) -> T {
        let host = self.clone();
        blocking(move || host.folder.disk.time(|| work(&host))).await
    }

    /// Keeps making a small write. Otherwise a hang would go unnoticed in a spare, or in a replica that is held up by
    /// spilling before its first checkpoint.
    pub(crate) async fn keep_probing_disk(self) -> Error {
        let touch = |folder: File| folder.set_modified(SystemTime::now()).and_then(|()| folder.sync_all());
        loop {
            tokio::time::sleep(PROBE_DISK_EVERY).await;
            // A disk that fails is noticed by the checkpoints.
            self.on_disk(move |host| File::open(&host.data).and_then(touch).ok()).await;
        }
    }

    /// Once rows have been purged from the log, has the node erase whatever its files no longer need.
    pub(crate) async fn keep_erasing(self) -> Error {
        while !self.log.has_purged().await.unwrap_or(false) {
            tokio::time::sleep(CHECKPOINT_EVERY).await;
        }
        self.folder.erasure.is_wanted.store(true, std::sync::atomic::Ordering::SeqCst);
        keep_erasing_scratch(self.memory).await
    }

    /// The shape of a replica that has this one process, and is about to start.
    pub(crate) fn shape(&self, threads: usize) -> Shape {
        let crash_record = CrashRecord::open(&self.crash_record, SystemClock.now().unwrap_or_default())
            .inspect_err(|error| tracing::warn!("cannot use {}: {error}", self.crash_record.display()))
            .ok();
        // A slice takes a second at the shortest interval between checkpoints. The ticks between two slices then idle a
        // backfill for about a fifth of the time, which is slack for a slower replica.
        let slice_work = self.checkpoint_every / 5;
        Shape {
            place: self.place,
            memory: self.memory.clone(),
            crash_record,
            slice_work,
            key_tables: self.key_tables,
            ..Shape::alone(threads)
        }
    }

    pub(crate) fn usage(&self, workers: &[WorkerStats]) -> Usage {
        let nodes = workers.iter().flat_map(|worker| worker.nodes.clone()).collect();
        Usage::new(nodes, self.memory_use(), self.memory.disk_space())
    }

    pub(crate) fn memory_use(&self) -> MemoryUse {
        MemoryUse {
            budget_bytes: self.memory.budget_bytes() as u64,
            resident_bytes: self.memory.resident_bytes() as u64,
            unspillable_bytes: self.memory.unspillable_bytes() as u64,
        }
    }
}

/// Keeps erasing what the scratch files of a process no longer need, which may be rows that have been purged.
pub(crate) async fn keep_erasing_scratch(memory: Arc<MemoryBudget>) -> Error {
    const ERASE_EVERY: Duration = Duration::from_secs(30);
    loop {
        tokio::time::sleep(ERASE_EVERY).await;
        let memory = memory.clone();
        blocking(move || memory.erase_unused_blocks()).await;
    }
}

/// Creates the budget of a process that spills what exceeds `memory_bytes` to a folder under `data`.
pub fn memory_budget(data: &Path, memory_bytes: usize) -> Arc<MemoryBudget> {
    let spill_folder = data.join("spill");
    if let Err(error) = std::fs::create_dir_all(&spill_folder) {
        tracing::warn!("all state will stay in memory, since {} can't be made: {error}", spill_folder.display());
    }
    if memory_bytes < LEAST_BUDGET_BYTES {
        tracing::warn!(
            "a --memory of less than 256 MiB sizes only the caches of state, and the process may still take 256 MiB"
        );
    }
    let memory = MemoryBudget::new(memory_bytes, spill_folder);
    memory.watch_process();
    deltaflow_scalar::fit_patterns_to(memory_bytes);
    memory
}
