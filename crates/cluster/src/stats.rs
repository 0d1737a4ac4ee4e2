//! The health and statistics that a replica's processes report.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use deltaflow_dataflow::{NodeStats, TableSketch, TableSketches, TableSnapshots, WorkerStats};
use deltaflow_model::{CommitTime, DiskSpace, TableId, ViewId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::checkpoint::CheckpointId;
use crate::replica::trouble::Condition;

/// A replica is caught up while it has completed all that the log held this long ago. That is more than the lag at
/// which input is held back, so that overload alone doesn't make a replica unready.
pub(crate) const CAUGHT_UP_WITHIN: Duration = Duration::from_secs(3);
/// A checkpoint is overdue once a process has gone this long without one, which is the longest interval and a slow save.
const CHECKPOINT_OVERDUE_AFTER: Duration = Duration::from_secs(30);

/// The statistics of one worker process, for `/metrics`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessStats {
    /// The name of the node that runs the process.
    pub node: String,
    /// If the process leads a replica, the ranks of that replica's members in their shard. Otherwise it is empty.
    pub members: Vec<usize>,
    /// The statistics of each of the process's worker threads.
    pub workers: Vec<WorkerStats>,
    /// Whether the process is a spare, which is in no replica and so has no state to save.
    pub is_spare: bool,
    /// Whether the process is healthy. A spare always is. Any other must have a checkpoint and have saved the last one
    /// that it attempted, and a leader's replica must also have caught up.
    pub is_in_order: bool,
    /// The age of the latest checkpoint on the process's own disk, or `None` if it has none for its current replica.
    pub checkpoint_age: Option<Duration>,
    /// How far the replica trails the log. It is `None` except in the replica's leader.
    pub lag: Option<Duration>,
    /// The views that are backfilling, and the rows that each has taken in so far. Only a leader reports them.
    pub backfilling: Vec<(ViewId, u64)>,
    /// Where the time of the replica's ticks has gone. Only a leader reports it.
    pub tick_stages: TickStages,
    /// What the process's disk has left besides its reserve, where the system says.
    pub spare_disk_bytes: Option<u64>,
}

/// The time that some ticks have spent in each stage. A tick goes through the stages in turn, but ticks may overlap.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TickStages {
    /// How many ticks there were.
    pub ticks: u64,
    /// From a tick's stamp until the replica had read it from the log, by the replica's wall clock.
    pub log: Duration,
    /// Until its rows had been divided among the workers, and its change to the catalog had been planned.
    pub routing: Duration,
    /// Until the tables had applied it.
    pub tables: Duration,
    /// Until the views that input waits for had completed it.
    pub views: Duration,
}

impl TickStages {
    /// The name and the time of each stage, in order.
    pub fn by_name(&self) -> [(&'static str, Duration); 4] {
        [("log", self.log), ("routing", self.routing), ("tables", self.tables), ("views", self.views)]
    }
}

impl ProcessStats {
    /// The statistics of a worker that is in no replica.
    pub(crate) fn of_spare(node: &str) -> Self {
        Self { is_spare: true, is_in_order: true, ..HealthReadings::default().stats(node, Vec::new()) }
    }

    /// Whether the process has long saved no checkpoint. One that has none at all is judged by the age of its engine.
    pub(crate) fn is_checkpoint_overdue(&self) -> bool {
        let uptime = self.workers.iter().map(|worker| worker.uptime).max();
        self.checkpoint_age.or(uptime).is_some_and(|age| age > CHECKPOINT_OVERDUE_AFTER)
    }
}

/// The times that a replica's views have reached.
#[derive(Clone, Copy)]
pub(crate) struct ReachedTimes {
    /// Counts the tables and the views that input waits for.
    pub(crate) most_views: CommitTime,
    /// Also counts all the other named views that have begun.
    pub(crate) slowest_view: CommitTime,
}

/// The latest checkpoint of another replica of the same shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct OtherCheckpoint {
    pub(crate) time: CommitTime,
    /// Whether that replica keeps up with the log, and has trouble with no view.
    pub(crate) can_serve: bool,
}

impl OtherCheckpoint {
    pub(crate) fn of(other: &Condition) -> Option<Self> {
        Some(Self { time: other.last_checkpoint?, can_serve: other.is_current && other.troubles.is_empty() })
    }
}

/// The state that one process's workers hold, for checking views against their budgets.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) nodes: Vec<NodeStats>,
    /// The state that cannot go to disk.
    #[serde(rename = "used_bytes")]
    unspillable_bytes: u64,
    budget_bytes: u64,
    /// The free space on the process's disk, where the system says.
    free_disk_bytes: Option<u64>,
    resident_bytes: u64,
    total_disk_bytes: u64,
}

impl Usage {
    pub(crate) fn new(nodes: Vec<NodeStats>, memory: MemoryUse, disk: Option<DiskSpace>) -> Self {
        let MemoryUse { budget_bytes, resident_bytes, unspillable_bytes } = memory;
        let free_disk_bytes = disk.map(|disk| disk.free_bytes);
        let total_disk_bytes = disk.map_or(0, |disk| disk.total_bytes);
        Self { nodes, unspillable_bytes, budget_bytes, free_disk_bytes, resident_bytes, total_disk_bytes }
    }

    pub(crate) fn memory(&self) -> MemoryUse {
        let Self { budget_bytes, resident_bytes, unspillable_bytes, .. } = *self;
        MemoryUse { budget_bytes, resident_bytes, unspillable_bytes }
    }

    pub(crate) fn disk(&self) -> Option<DiskSpace> {
        Some(DiskSpace { total_bytes: self.total_disk_bytes, free_bytes: self.free_disk_bytes? })
    }
}

/// How much of its budget a process takes.
#[derive(Clone, Copy)]
pub(crate) struct MemoryUse {
    pub(crate) budget_bytes: u64,
    pub(crate) resident_bytes: u64,
    /// The state that cannot go to disk, by its nature or because the disk is full.
    pub(crate) unspillable_bytes: u64,
}

impl MemoryUse {
    pub(crate) fn of(memory: &deltaflow_dataflow::MemoryBudget) -> Self {
        Self {
            budget_bytes: memory.budget_bytes() as u64,
            resident_bytes: memory.resident_bytes() as u64,
            unspillable_bytes: memory.unspillable_bytes() as u64,
        }
    }
}

/// The health readings that a process's tasks share and update.
pub(crate) type SharedHealth = Arc<Mutex<HealthReadings>>;

/// The latest measurements of one process, and in a leader also of its whole replica.
#[derive(Default)]
pub(crate) struct HealthReadings {
    pub(crate) workers: Vec<WorkerStats>,
    /// The budget of the process's latest engine, if it has had one.
    pub(crate) memory: Option<Arc<deltaflow_dataflow::MemoryBudget>>,
    /// The measurements of the tables by the process's latest engine, if it has had one.
    pub(crate) sketches: Option<TableSketches>,
    /// The snapshots of the tables' indexes in the process's latest engine, if it has had one.
    pub(crate) snapshots: Option<TableSnapshots>,
    /// In a leader, the latest usage that each other process of the replica has reported.
    pub(crate) members: BTreeMap<usize, Usage>,
    /// When the latest checkpoint was taken that this process saved, or restored from its own disk.
    pub(crate) checkpoint_taken: Option<Instant>,
    /// Why the latest attempt to save a checkpoint failed, if it did.
    pub(crate) checkpoint_failure: Option<String>,
    /// In a leader, until when the replica's latest whole checkpoint counts as recent, once it has saved one.
    pub(crate) checkpoint_recent_until: Option<Instant>,
    /// When another replica of the shard said that it has a recent checkpoint, unless a later answer has denied that.
    pub(crate) other_saves_as_of: Option<Instant>,
    pub(crate) lag: Option<Duration>,
    /// In a cluster's leader, whether its replica is still reading the checkpoint that it starts from, and so must fall behind.
    pub(crate) is_opening: bool,
    pub(crate) reached: Option<ReachedTimes>,
    pub(crate) other_checkpoint: Option<OtherCheckpoint>,
    /// Whether another replica of the shard is behind, and so may want to start from this one's next checkpoint.
    pub(crate) is_other_behind: bool,
    pub(crate) backfilling: Vec<(ViewId, u64)>,
    pub(crate) tick_stages: TickStages,
    /// In a leader, the names of the views that administrators had created at the driver's last periodic check.
    pub(crate) view_names: Arc<HashMap<ViewId, String>>,
    /// In a leader, the named views that the log did not count as backfilling at the driver's last periodic check.
    pub(crate) established_views: HashSet<ViewId>,
    /// The latest moment at which the log held nothing that the replica has not completed by now.
    pub(crate) current_as_of: Option<Instant>,
    /// The replica's condition at the driver's last periodic check. Read it through [`Self::condition`].
    pub(crate) condition: Condition,
    /// Whether any view was being backfilled in slices at the driver's last periodic check.
    pub(crate) has_backfills: bool,
    /// Whether another replica of the shard [needs rest](Condition::needs_rest).
    pub(crate) other_needs_rest: bool,
    /// Whether another replica serves a view that this one has trouble with.
    pub(crate) is_degraded: bool,
    /// In a cluster's leader, how many views would stop if the other replicas ended, once that is known.
    pub(crate) views_lacked: Option<usize>,
    /// Whether only stragglers were behind at the last review of troubles, so that `is_degraded` accounts for them all.
    pub(crate) are_stragglers_reviewed: bool,
    /// In a leader, since when it has been trying to reach the log.
    pub(crate) seeks_log_since: Option<Instant>,
    /// In a leader, since when there has been another shard of which it hears no replica.
    pub(crate) seeks_shard_since: Option<Instant>,
    /// In a leader, whether its replica has yet to start, because it waits for another to take a checkpoint.
    pub(crate) awaits_checkpoint: bool,
    /// In a leader, the other processes of the replica whose disks hang.
    pub(crate) hung_members: HashSet<usize>,
    /// In a leader, the partial checkpoint that each other process has loaded, once that is known.
    pub(crate) members_partial: Vec<Option<CheckpointId>>,
}

impl HealthReadings {
    pub(crate) fn stats(&self, node: &str, members: Vec<usize>) -> ProcessStats {
        let disk = self.memory.as_ref().and_then(|memory| memory.disk_space());
        ProcessStats {
            node: node.to_owned(),
            is_spare: false,
            is_in_order: self.checkpoint_trouble().is_none()
                && (members.is_empty() || self.is_caught_up() && self.takeover_trouble().is_none()),
            members,
            workers: self.workers.clone(),
            checkpoint_age: self.checkpoint_taken.map(|taken| taken.elapsed()),
            lag: self.lag,
            backfilling: self.backfilling.clone(),
            tick_stages: self.tick_stages,
            spare_disk_bytes: disk.map(|disk| disk.free_bytes.saturating_sub(disk.reserve_bytes())),
        }
    }

    /// The time for which the running operators of one of this process's worker threads have worked, on average.
    pub(crate) fn operator_time(&self) -> Duration {
        let busy: Duration = self.workers.iter().flat_map(|worker| &worker.nodes).map(|node| node.busy).sum();
        busy / self.workers.len().max(1) as u32
    }

    /// Why this process could not be relied on to restart from its own disk, as the predicate of a sentence.
    pub(crate) fn checkpoint_trouble(&self) -> Option<String> {
        match (&self.checkpoint_failure, self.checkpoint_taken) {
            (Some(failure), _) => Some(format!("cannot save its checkpoints: {failure}")),
            (None, None) => Some("has no checkpoint of its own yet".into()),
            (None, Some(_)) => None,
        }
    }

    /// What the replica is known to lack that another serves, as the predicate of a sentence.
    pub(crate) fn takeover_trouble(&self) -> Option<String> {
        let views = self.views_lacked.filter(|&views| views > 0)?;
        Some(format!("is still computing {views} of the views that another replica serves"))
    }

    /// How long the replica has been out of touch with the log or with another shard.
    pub(crate) fn cut_off_for(&self) -> Duration {
        self.seeks_log_since.into_iter().chain(self.seeks_shard_since).min().map_or(Duration::ZERO, |it| it.elapsed())
    }

    /// Whether readers can rely on the replica. It may yet be computing a view, since two replicas that each lack a
    /// different one still serve them all.
    pub(crate) fn is_caught_up(&self) -> bool {
        self.trails_log().is_some() && !self.is_degraded
    }

    /// How far the replica is behind the log, if it is caught up and could take over every view from another replica.
    pub(crate) fn trails(&self) -> Option<Duration> {
        self.trails_log().filter(|_| !self.is_degraded && self.views_lacked == Some(0))
    }

    /// How the replica is doing with its views.
    pub(crate) fn condition(&self) -> Condition {
        let has_recent_checkpoint = self.checkpoint_recent_until.is_some_and(|until| Instant::now() < until);
        Condition { is_current: self.trails_log().is_some(), has_recent_checkpoint, ..self.condition.clone() }
    }

    fn trails_log(&self) -> Option<Duration> {
        self.current_as_of.map(|moment| moment.elapsed()).filter(|&behind| behind < CAUGHT_UP_WITHIN)
    }
}

/// This process's sketches of `tables`. It waits briefly for them to include the tick `at_least`, so that a view that
/// is created just after its tables were loaded is planned for their rows. After that, older sketches will do.
pub(crate) async fn sketch_tables(health: &SharedHealth, tables: &[TableId], at_least: CommitTime) -> Vec<TableSketch> {
    /// A replica that keeps up has applied a tick, even one with a large batch, well within this time.
    const MAX_WAIT: Duration = Duration::from_millis(300);
    const POLL_EVERY: Duration = Duration::from_millis(5);
    let Some(source) = health.lock().sketches.clone() else { return Vec::new() };
    let deadline = Instant::now() + MAX_WAIT;
    loop {
        let sketches = source.read(tables);
        let has_all = tables.iter().all(|&table| sketches.iter().any(|sketch| sketch.table() == table));
        if has_all && sketches.iter().all(|sketch| sketch.as_of() >= at_least) || Instant::now() >= deadline {
            return sketches;
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
}
