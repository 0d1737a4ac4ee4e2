//! The resources that a node provides to each replica that it takes part in.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_dataflow::{MemoryBudget, WorkerStats};
use deltaflow_ir::Place;
use deltaflow_log::{Log, SequencerLink};

use crate::checkpoint::CheckpointFolder;
use crate::stats::{Resource, Usage};

/// The interval between checkpoints. A restart replays about this much of the log, which is most of its cost.
const CHECKPOINT_EVERY: Duration = Duration::from_secs(5);
/// Pages' filters never spill, so they can exceed the memory budget. An excess is tolerated up to half of the budget or
/// this many bytes, whichever is more.
const MIN_GRACE_BYTES: usize = 256 << 20;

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
        let nodes: Vec<_> = workers.iter().flat_map(|worker| worker.nodes.clone()).collect();
        // Waiting changes are on disk, except for the few that the workers' pools hold.
        let spilled_bytes = nodes.iter().map(|node| node.spilled_bytes + node.waiting_bytes).sum();
        Usage { shortage: self.shortage(spilled_bytes), nodes }
    }

    /// The resource that the node is about to run out of, if any, given how much state has spilled to disk.
    fn shortage(&self, spilled_bytes: usize) -> Option<Resource> {
        let used = self.memory.used_bytes();
        let budget = self.memory.budget_bytes();
        if used.saturating_sub(budget) > MIN_GRACE_BYTES.max(budget / 2) {
            return Some(Resource::Memory);
        }
        // After a restart, pages stay in the checkpoint until they are read. They need no disk of their own while all
        // the state would fit in the quarter of the budget that is left to pages.
        let needs_disk = used + spilled_bytes > budget / 4;
        (needs_disk && spilled_bytes as u64 > self.memory.free_disk_bytes()?).then_some(Resource::Disk)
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
