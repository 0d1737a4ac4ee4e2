//! What a cell's processes say about themselves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_dataflow::{NodeStats, WorkerStats};
use deltaflow_model::ViewId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A cell is caught up while it has completed all that the log held this long ago. That is more than the lag at which
/// input is held back, so that overload alone doesn't make a cell unready.
const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(3);

/// One process of a cell, for `/metrics`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessStats {
    /// The name of its node.
    pub node: String,
    /// If it leads a cell, the ranks in its squad of that cell's processes.
    pub members: Vec<usize>,
    pub workers: Vec<WorkerStats>,
    /// How long ago its latest checkpoint was taken. None until it has saved one.
    pub checkpoint_age: Option<Duration>,
    /// How far the cell trails the log. Only its first process knows.
    pub lag: Option<Duration>,
    /// The views that have yet to begin, and the rows that each has absorbed so far. Only from the first process.
    pub catching_up: Vec<(ViewId, u64)>,
}

/// What one process's workers hold, for judging views against their budgets.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) nodes: Vec<NodeStats>,
    /// What its machine is running out of.
    pub(crate) shortage: Option<String>,
}

/// Where the parts of a process note how they are doing.
pub(crate) type Vitals = Arc<Mutex<Readings>>;

#[derive(Default)]
pub(crate) struct Readings {
    pub(crate) workers: Vec<WorkerStats>,
    /// The latest from each of the cell's other processes, in its first.
    pub(crate) members: BTreeMap<usize, Usage>,
    pub(crate) checkpoint_taken: Option<Instant>,
    pub(crate) lag: Option<Duration>,
    pub(crate) catching_up: Vec<(ViewId, u64)>,
    /// The cell has completed all that the log held at this moment.
    pub(crate) current_as_of: Option<Instant>,
}

impl Readings {
    pub(crate) fn stats(&self, node: &str, members: Vec<usize>) -> ProcessStats {
        ProcessStats {
            node: node.to_owned(),
            members,
            workers: self.workers.clone(),
            checkpoint_age: self.checkpoint_taken.map(|taken| taken.elapsed()),
            lag: self.lag,
            catching_up: self.catching_up.clone(),
        }
    }

    pub(crate) fn is_caught_up(&self) -> bool {
        self.trails().is_some()
    }

    /// How far the cell is behind the log, if it is caught up.
    pub(crate) fn trails(&self) -> Option<Duration> {
        self.current_as_of.map(|moment| moment.elapsed()).filter(|&behind| behind < CAUGHT_UP_WITHIN)
    }
}
