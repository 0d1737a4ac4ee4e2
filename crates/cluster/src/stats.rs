//! What a replica's processes say about themselves.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_dataflow::{NodeStats, WorkerStats};
use deltaflow_model::ViewId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::replica::Condition;

/// A replica is caught up while it has completed all that the log held this long ago. That is more than the lag at which
/// input is held back, so that overload alone doesn't make a replica unready.
pub(crate) const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(3);

/// One process of a replica, for `/metrics`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessStats {
    /// The name of its node.
    pub node: String,
    /// If it leads a replica, the ranks in its shard of that replica's processes.
    pub members: Vec<usize>,
    pub workers: Vec<WorkerStats>,
    /// Whether it is a spare, which is in no replica and so has no state to save.
    pub is_spare: bool,
    /// Whether it is a spare, or else has a checkpoint, saved the last that it tried to, and if it leads is current.
    pub is_in_order: bool,
    /// How long ago the latest checkpoint on its own disk was taken. None if it has none for its present replica.
    pub checkpoint_age: Option<Duration>,
    /// How far the replica trails the log. Only its first process knows.
    pub lag: Option<Duration>,
    /// The views that have yet to begin, and the rows that each has absorbed so far. Only from the first process.
    pub backfilling: Vec<(ViewId, u64)>,
}

impl ProcessStats {
    /// Of a worker that is in no replica.
    pub(crate) fn of_spare(node: &str) -> Self {
        Self { is_spare: true, is_in_order: true, ..HealthReadings::default().stats(node, Vec::new()) }
    }
}

/// What one process's workers hold, for judging views against their budgets.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) nodes: Vec<NodeStats>,
    /// What its machine is running out of.
    pub(crate) shortage: Option<Resource>,
}

/// What a machine can run out of.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Resource {
    Memory,
    Disk,
}

/// Where the parts of a process note how they are doing.
pub(crate) type SharedHealth = Arc<Mutex<HealthReadings>>;

#[derive(Default)]
pub(crate) struct HealthReadings {
    pub(crate) workers: Vec<WorkerStats>,
    /// The latest from each of the replica's other processes, in its first.
    pub(crate) members: BTreeMap<usize, Usage>,
    /// Of the latest checkpoint that this process saved, or that it restored from its own disk.
    pub(crate) checkpoint_taken: Option<Instant>,
    /// Why its latest attempt to save a checkpoint failed, if it did.
    pub(crate) checkpoint_failure: Option<String>,
    pub(crate) lag: Option<Duration>,
    pub(crate) backfilling: Vec<(ViewId, u64)>,
    /// The replica has completed all that the log held at this moment.
    pub(crate) current_as_of: Option<Instant>,
    /// As of the driver's last rounds. Read it through [`Self::condition`].
    pub(crate) condition: Condition,
    /// Whether another replica serves a view that this one has trouble with.
    pub(crate) is_degraded: bool,
}

impl HealthReadings {
    pub(crate) fn stats(&self, node: &str, members: Vec<usize>) -> ProcessStats {
        ProcessStats {
            node: node.to_owned(),
            is_spare: false,
            is_in_order: self.checkpoint_trouble().is_none() && (members.is_empty() || self.is_caught_up()),
            members,
            workers: self.workers.clone(),
            checkpoint_age: self.checkpoint_taken.map(|taken| taken.elapsed()),
            lag: self.lag,
            backfilling: self.backfilling.clone(),
        }
    }

    /// Why this process could not be relied on to restart from its own disk, as the predicate of a sentence.
    pub(crate) fn checkpoint_trouble(&self) -> Option<String> {
        match (&self.checkpoint_failure, self.checkpoint_taken) {
            (Some(failure), _) => Some(format!("cannot save its checkpoints: {failure}")),
            (None, None) => Some("has no checkpoint of its own yet".into()),
            (None, Some(_)) => None,
        }
    }

    pub(crate) fn is_caught_up(&self) -> bool {
        self.trails().is_some()
    }

    /// How far the replica is behind the log, if it is caught up and could take over every view from another replica.
    pub(crate) fn trails(&self) -> Option<Duration> {
        self.trails_log().filter(|_| !self.is_degraded)
    }

    /// How the replica is doing with its views.
    pub(crate) fn condition(&self) -> Condition {
        Condition { is_current: self.trails_log().is_some(), ..self.condition.clone() }
    }

    fn trails_log(&self) -> Option<Duration> {
        self.current_as_of.map(|moment| moment.elapsed()).filter(|&behind| behind < CAUGHT_UP_WITHIN)
    }
}
