//! The resources that a node provides to each replica that it takes part in.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_dataflow::{MemoryBudget, WorkerStats};
use deltaflow_ir::Place;
use deltaflow_log::{Log, SequencerLink};

use crate::checkpoint::CheckpointFolder;
use crate::stats::Usage;

/// The interval between checkpoints. A restart replays about this much of the log, which is most of its cost.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(5);

/// A node's connection to the log, its checkpoint folder and its memory budget.
#[derive(Clone)]
pub struct Host {
    pub(crate) place: Place,
    pub(crate) log: Log,
    pub(crate) link: SequencerLink,
    pub(crate) folder: Arc<CheckpointFolder>,
    pub(crate) checkpoint_every: Duration,
    pub(crate) memory: Arc<MemoryBudget>,
}

impl Host {
    /// Creates a host that keeps its checkpoints under `data`, with any state that does not fit in `memory_bytes`.
    /// Everything in that folder can be recomputed from the log.
    pub fn new(log: Log, link: SequencerLink, data: &Path, memory_bytes: usize) -> Self {
        let folder = CheckpointFolder::new(data.join("checkpoints"));
        let memory = memory_budget(data, memory_bytes);
        Self { place: Place::default(), log, link, folder, checkpoint_every: CHECKPOINT_EVERY, memory }
    }

    pub(crate) fn at(self, place: Place) -> Self {
        Self { place, ..self }
    }

    pub(crate) fn usage(&self, workers: &[WorkerStats]) -> Usage {
        Usage {
            nodes: workers.iter().flat_map(|worker| worker.nodes.clone()).collect(),
            used_bytes: self.memory.used_bytes() as u64,
            budget_bytes: self.memory.budget_bytes() as u64,
            free_disk_bytes: self.memory.free_disk_bytes(),
        }
    }
}

/// Creates the budget of a process that spills what exceeds `memory_bytes` to a folder under `data`.
pub(crate) fn memory_budget(data: &Path, memory_bytes: usize) -> Arc<MemoryBudget> {
    let spill_folder = data.join("spill");
    if let Err(error) = std::fs::create_dir_all(&spill_folder) {
        tracing::warn!("all state will stay in memory, since {} can't be made: {error}", spill_folder.display());
    }
    let memory = MemoryBudget::new(memory_bytes, spill_folder);
    memory.watch_process();
    memory
}
