//! What a cell's processes say about themselves, for `/metrics`.

use std::time::Duration;

use deltaflow_model::ViewId;
use deltaflow_plan::NodeId;
use serde::{Deserialize, Serialize};

/// One process of a cell.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProcessStats {
    /// The name of its node.
    pub node: String,
    pub workers: Vec<WorkerStats>,
    /// How much commit time a restart would have to replay. None until there is a checkpoint.
    pub checkpoint_age: Option<Duration>,
    /// How far the cell trails the log. Only its first process knows.
    pub lag: Option<Duration>,
    /// The views that have yet to begin, and the rows that each has absorbed so far. Only from the first process.
    pub catching_up: Vec<(ViewId, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerStats {
    pub worker: usize,
    pub busy: Duration,
    pub nodes: Vec<NodeStats>,
    pub updates: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStats {
    pub node: NodeId,
    pub busy: Duration,
    pub updates: u64,
    pub rows: usize,
    pub bytes: usize,
    pub compaction_lag: Duration,
    pub catching_up: Option<u64>,
}
