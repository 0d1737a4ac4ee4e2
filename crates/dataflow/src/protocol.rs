//! The commands that an [`Engine`](crate::Engine) takes, and the reports that it makes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::Purge;
use deltaflow_ir::{Graph, NodeId, Sharding, Slice, SliceBound, TableIndex, ViewPlan};
use deltaflow_model::work::WorkCounts;
use deltaflow_model::{Chunk, CommitTime, Diff, Error, Op, TableId, ViewId};
use deltaflow_plan::{Migration, shard_graph, staging_node};
use deltaflow_state::StateImage;
use serde::{Deserialize, Serialize};

use crate::operators::StateRole;
use crate::{ExchangeMessage, RowSet};

/// An instruction to the engine. Commands take effect in order. The first must be a tick, and every other kind takes
/// effect as of the last tick before it.
///
/// Each worker gets the same command, but with its own form of the `Batches` and of the `Installed`.
#[derive(Clone, Serialize, Deserialize)]
pub enum Command<Batches = Vec<(TableId, Op, Chunk)>, Installed = Install> {
    /// Applies the batches in order, all at `time`, which is later than any before. Rows expire and `now()` advances
    /// too. Batches for tables that aren't installed are ignored.
    Tick {
        /// The commit time of the tick.
        time: CommitTime,
        /// Each batch with its table and its operation.
        batches: Batches,
    },
    /// Starts tables, indexes and views.
    Install(Box<Installed>),
    /// Feeds these slices to the nodes of the views that are [backfilling](HeldNodes::backfilling).
    ///
    /// Neither this nor an install that needs such a node may follow a checkpoint before the next tick.
    Backfill(Vec<Slice>),
    /// Has the next tick retract a purge's rows before it applies its batches. If the purge revises its table, this
    /// instead says which rows that revision leaves out, whenever it is started.
    ///
    /// One that [is erased](Purge::is_erased) has been applied before, and only its rows may still be in the restored state.
    Purge(Arc<Purge>),
    /// Removes tables and views, and frees whatever only they used.
    Drop {
        /// The tables to remove.
        tables: Vec<TableId>,
        /// The views to remove.
        views: Vec<ViewId>,
    },
    /// Tells each worker to report the state of the tables and of `views` once it has reached the last tick, without
    /// pausing.
    Checkpoint {
        /// The views whose state is saved.
        views: Vec<ViewId>,
        /// The time of the earlier checkpoint that each process is to keep beside this one. The reports repeat it.
        fallback: CommitTime,
    },
    /// Like [`Command::Checkpoint`], but leaves out the nodes that are held or are being backfilled, and so waits for
    /// nothing but the tables and `views`. It is never reported if it is abandoned, as it is by the next such command.
    PartialCheckpoint {
        /// The views whose state is saved.
        views: Vec<ViewId>,
    },
}

/// All that one [`Command::Install`] starts.
///
/// The nodes of `graph` that are needed and are not running are started. Each resumes from its restored state if there is
/// any, and otherwise backfills from its inputs in the background.
///
/// All shards must have the same views at each time, and cannot drop a view and then install one at the same time. Rows
/// that shards exchange cannot be sent later, so either all the views open with their content in every shard, or this
/// shard has restored all the state that they need.
#[derive(Default)]
pub struct Install {
    /// The nodes of the tables, indexes and views, and all that they read.
    pub graph: Graph,
    /// The nodes of `graph` that are tables to start.
    pub tables: Vec<NodeId>,
    /// Each view with its plan and what to report of it first.
    pub views: Vec<(ViewId, ViewPlan, Opening)>,
    /// All the indexes of tables, if they change. Their [snapshots](crate::TableSnapshots) are published.
    pub indexes: Option<BTreeMap<TableIndex, NodeId>>,
    /// All the nodes to run although no view reads them, if they change.
    pub held: Option<HeldNodes>,
    /// What the new nodes first send to other shards, if there are no `views` to say that.
    pub opening: Opening,
    /// The state of each worker from a partial checkpoint at the last tick, or none. The nodes that are running keep the
    /// state that they have. These are the workers of the first process, and the others [stage](crate::Engine::stage) their own.
    pub restored: Vec<WorkerState>,
}

impl From<Install> for Command {
    fn from(install: Install) -> Self {
        Self::Install(Box::new(install))
    }
}

/// Nodes that run although no view reads them yet: because they are being backfilled in slices, or because other shards
/// are running them.
#[derive(Clone, Debug, Default)]
pub struct HeldNodes {
    /// The nodes and all that they read, in the form that [`deltaflow_plan::shard_graph`] gives them.
    pub graph: Graph,
    /// The nodes to run.
    pub nodes: Vec<NodeId>,
    /// The views that are to be installed later, each with the nodes that it will select from. Those nodes, and the
    /// nodes that they read, are started and filled by [`Command::Backfill`].
    pub backfilling: Vec<(ViewId, Vec<NodeId>)>,
    /// Further nodes that slices start and fill, although no view here waits for them.
    pub sliced: Vec<NodeId>,
}

impl HeldNodes {
    /// Holds the nodes of the views that are [`backfilling`](deltaflow_plan::Planner::backfilling), and no others.
    pub fn for_backfills(backfilling: Migration, sharding: Sharding) -> Self {
        let Migration { graph, mut views, .. } = backfilling;
        let mut graph = shard_graph(sharding, graph, views.iter_mut().map(|(_, plan)| plan));
        let mut staged = |root| staging_node(&graph, root).map_or(root, |node| graph.add(node));
        let backfilling =
            views.into_iter().map(|(view, plan)| (view, plan.nodes().map(&mut staged).collect())).collect();
        Self { graph, backfilling, ..Self::default() }
    }

    /// The roots of all the nodes that slices start and fill.
    pub fn sliced_roots(&self) -> impl Iterator<Item = NodeId> {
        self.backfilling.iter().flat_map(|(_, roots)| roots).chain(&self.sliced).copied()
    }
}

/// How the sliced backfills stand in this replica, after all the commands of one tick.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BackfillStatus {
    /// The time of that tick.
    pub time: CommitTime,
    /// The nodes that have yet to be filled, each with the slice that it is ready for, if it is ready for one.
    pub unfilled: BTreeMap<NodeId, Option<Slice>>,
    /// The views that are backfilling.
    pub views: BTreeMap<ViewId, ViewBackfill>,
}

/// How one view's sliced backfill stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ViewBackfill {
    /// Whether all the view's nodes have worked off their last slices, so that the view can begin.
    pub is_filled: bool,
    /// The time before which its nodes have worked off their slices and their input's changes.
    pub frontier: CommitTime,
}

impl BackfillStatus {
    /// Combines the status of two workers at one time. A slice must suit both of them.
    pub(crate) fn merge(&mut self, mut other: Self) {
        for (node, slice) in &mut self.unfilled {
            let theirs = other.unfilled.remove(node).flatten();
            *slice = slice.zip(theirs).map(|(ours, theirs)| std::cmp::min_by_key(ours, theirs, |slice| slice.end));
        }
        self.unfilled.extend(other.unfilled.into_keys().map(|node| (node, None)));
        for (ours, theirs) in self.views.values_mut().zip(other.views.into_values()) {
            ours.is_filled &= theirs.is_filled;
            ours.frontier = ours.frontier.min(theirs.frontier);
        }
    }
}

/// What the first report of a view contains.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opening {
    /// The view's whole content, as of the last tick.
    #[default]
    Content,
    /// The view's changes at the next tick, for a caller that already has the content.
    Changes,
}

impl Opening {
    /// The first time that is reported for a view that is installed at `now`.
    pub(crate) fn first_time(self, now: CommitTime) -> CommitTime {
        if self == Self::Content { now } else { now.next() }
    }
}

/// A result or a failure from the engine. Only a view's [owner](deltaflow_ir::Sharding::owner_of) reports it as
/// completed.
pub enum EngineReport {
    /// These views are complete at `time`, with these changes, if any. Each view is reported once for each tick, in
    /// order. One time may be spread over several reports, since a slow view holds back no other.
    Completed {
        /// The tick at which the views are complete.
        time: CommitTime,
        /// Each view with its changes at that tick.
        views: Vec<(ViewId, ChangeSet)>,
    },
    /// These views have failed, each for this reason: a count overflowed, an assertion failed, or the disk has no room
    /// for the view's changes. The times that they have completed are right, but they must be
    /// dropped, since they will reach a time that they never complete. A view may be reported more than once, and even
    /// after it was dropped.
    ViewsFailed(Vec<(ViewId, String)>),
    /// A view's changes at one time are large in this shard, and may grow further.
    Growing(ViewId, OutputSize),
    /// How the sliced backfills stand. It is reported for every tick while there are any.
    Backfills(BackfillStatus),
    /// Every table has applied the ticks through this time.
    Applied(CommitTime),
    /// Every replica of the shard `to` needs this message in its [`Inbox`](crate::Inbox), or the equivalent message
    /// from another replica of this shard.
    Message {
        /// The index of the destination shard.
        to: usize,
        /// The message to deliver.
        message: ExchangeMessage,
    },
    /// The progress of the exchange with other shards. It is never reported if there is only one shard.
    Exchanged {
        /// Every outgoing message for an earlier time has been reported.
        sent_before: CommitTime,
        /// No incoming message for an earlier time is still needed.
        received_before: CommitTime,
    },
    /// One worker's part of a checkpoint. Unlike the reports above, it comes in that worker's own process.
    Checkpoint {
        /// The tick as of which the state is saved.
        time: CommitTime,
        /// The worker's index in its replica.
        worker: usize,
        /// The state to save.
        state: WorkerState,
        /// What the [command](Command::Checkpoint) gave as its `fallback`.
        fallback: CommitTime,
    },
    /// One worker's part of a partial checkpoint.
    PartialCheckpoint {
        /// The tick as of which the state is saved.
        time: CommitTime,
        /// The worker's index in its replica.
        worker: usize,
        /// The state to save.
        state: WorkerState,
    },
    /// A worker will not report its part of a checkpoint, because a node was dropped before it reached that time.
    CheckpointAbandoned {
        /// The tick of the checkpoint that cannot be completed.
        time: CommitTime,
    },
    /// The engine has failed: a peer process was lost, a table or the disk failed, or a panic could not be attributed
    /// to a view. Nothing more will be completed.
    Failed(String),
}

/// How much a view has produced so far for a time that is not yet complete.
#[derive(Clone, Copy, Debug)]
pub struct OutputSize {
    /// The time of the changes.
    pub time: CommitTime,
    /// The number of rows, including those that will cancel.
    pub rows: usize,
    /// The unpacked size of the rows that have not cancelled yet.
    pub bytes: usize,
}

/// A view's consolidated changes at one time, however many. Its whole content is its changes from empty.
#[derive(Clone, Debug)]
pub struct ChangeSet {
    /// The rows that were inserted and retracted.
    pub rows: RowSet,
    /// The errors that were raised (a positive diff) and retracted (a negative one), in a deterministic order.
    pub errors: Vec<(Diff, Error)>,
}

impl ChangeSet {
    /// Reads all the rows into memory. Check [`RowSet::value_bytes`] first.
    pub fn into_changes(self) -> Changes {
        Changes { rows: self.rows.to_chunk(), errors: self.errors }
    }
}

impl From<Changes> for ChangeSet {
    fn from(Changes { rows, errors }: Changes) -> Self {
        Self { rows: rows.into(), errors }
    }
}

/// A [`ChangeSet`] whose rows are in memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// The rows that were inserted and retracted.
    pub rows: Chunk,
    /// The errors that were raised (a positive diff) and retracted (a negative one), in a deterministic order.
    pub errors: Vec<(Diff, Error)>,
}

/// The version of the saved state. Raise it whenever a [`WorkerState`] that was saved earlier would be misread, or
/// a catalog would yield other plans, or shards would send each other different rows. Workers of different versions share
/// nothing but the log, from which the later ones compute their state again.
pub const STATE_VERSION: u32 = 21;

/// All the state of one worker. To restore it with a different number of workers, see [`WorkerState::rescale`].
#[derive(Clone, Default)]
pub struct WorkerState {
    /// The content of each arrangement.
    pub traces: Vec<(TraceId, StateImage)>,
    /// The former workers' state that this worker must redistribute, if the number of workers has changed.
    pub rescaling: Option<RescalingState>,
    /// How far the sliced backfills have got, which is the same on every worker.
    pub backfills: SavedBackfills,
}

/// What a checkpoint records of the sliced backfills, besides state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedBackfills {
    /// The nodes of the backfilling views that have been started.
    pub(crate) started: Vec<NodeId>,
    /// The positions of those of them that await more slices.
    pub(crate) positions: Vec<BackfillPosition>,
}

/// How far the sliced backfill of one node has got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BackfillPosition {
    pub(crate) node: NodeId,
    /// The time as of which the node's input is read.
    pub(crate) pinned_at: CommitTime,
    /// For each shard, the round and the end of its last slice.
    pub(crate) shards: Vec<(u64, SliceBound)>,
}

/// The states of some workers of a replica of another size, which one new worker must redistribute.
///
/// Each former worker's state goes to exactly one new worker. It does not matter which, since its rows are routed
/// again.
#[derive(Clone)]
pub struct RescalingState {
    /// The number of workers that the former replica had.
    pub(crate) workers: usize,
    /// The states, each with the index of its former worker.
    pub(crate) states: Vec<(usize, WorkerState)>,
}

impl WorkerState {
    /// Divides saved states among this process's `threads`, for a replica whose number of workers has changed.
    ///
    /// `states` are some of those of the former replica, which had this many `workers`, each with its worker's index.
    /// Every former state must be given to exactly one process, and the first process must get at least one.
    pub fn rescale(states: Vec<(usize, Self)>, workers: usize, threads: usize) -> Vec<Self> {
        let backfills = states.first().map(|(_, state)| state.backfills.clone()).unwrap_or_default();
        let mut parts = vec![RescalingState { workers, states: Vec::new() }; threads];
        states.into_iter().enumerate().for_each(|(index, state)| parts[index % threads].states.push(state));
        let state = |rescaling| Self { traces: Vec::new(), rescaling: Some(rescaling), backfills: backfills.clone() };
        parts.into_iter().map(state).collect()
    }
}

impl RescalingState {
    /// The nodes that have state, which are the same for every former worker.
    pub(crate) fn nodes(&self) -> BTreeSet<NodeId> {
        self.states.iter().flat_map(|(_, state)| &state.traces).map(|(trace, _)| trace.node).collect()
    }
}

/// Identifies one of a node's arrangements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TraceId {
    /// The node that keeps the trace.
    pub node: NodeId,
    pub(crate) role: StateRole,
}

/// The resource use of one worker.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerStats {
    /// The worker's index in its replica.
    pub worker: usize,
    /// How long the worker had been running when it gathered these figures.
    pub uptime: Duration,
    /// The CPU time that the worker and its merge thread have used.
    pub busy: Duration,
    /// The updates that the worker's operators have processed, including those of nodes that have been dropped.
    pub updates: u64,
    /// The statistics of each node that is running.
    pub nodes: Vec<NodeStats>,
    /// The backfills that are reading rows, each with the views that were installed together.
    pub backfills: Vec<(Vec<ViewId>, BackfillStats)>,
}

/// The progress of a backfill on one worker. A plan with several stages adds each stage's rows when that stage begins.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BackfillStats {
    /// The rows that there are to read.
    pub rows: u64,
    /// The rows that have been read, which are fewer.
    pub rows_read: u64,
    /// The rows that had already been read when this worker began to measure, as they have after a restart.
    pub rows_resumed: u64,
    /// The time since this worker began to measure.
    pub elapsed: Duration,
}

impl BackfillStats {
    /// The share of the rows that has been read, from 0 to 1.
    pub fn share_read(&self) -> f64 {
        self.rows_read as f64 / self.rows as f64
    }

    /// How long the other rows will take at the speed so far, or `None` if none has been read.
    pub fn time_left(&self) -> Option<Duration> {
        let ratio = self.rows.saturating_sub(self.rows_read) as f64 / (self.rows_read - self.rows_resumed) as f64;
        Duration::try_from_secs_f64(self.elapsed.as_secs_f64() * ratio).ok()
    }
}

/// The resource use of one node on one worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStats {
    /// The node of the plan that these figures describe.
    pub node: NodeId,
    /// The time that the worker has spent running the node.
    pub busy: Duration,
    /// The updates that the node has processed.
    pub updates: u64,
    /// The work that has been done for the node, on the worker and on other threads.
    pub work: WorkCounts,
    /// The rows in the node's arrangements, counting updates that will cancel when they are merged.
    pub rows: usize,
    /// The bytes of the node's arrangements that are in memory.
    pub bytes: usize,
    /// How many of those bytes are in key tables and their groups, and not in sorted runs.
    pub key_table_bytes: usize,
    /// The bytes of the node's arrangements that are only on disk.
    pub spilled_bytes: usize,
    /// The bytes of the input changes that the node has yet to process.
    pub waiting_bytes: usize,
    /// How far the node trails the last tick. It delays the compaction of the arrangements that it reads by as much.
    pub compaction_lag: Duration,
    /// The updates that the node has processed since it last completed a time. For a new node, this is its backfill
    /// progress.
    pub absorbed: u64,
    /// Whether the node has yet to take in all the rows that it begins with.
    pub is_backfilling: bool,
    /// Whether the node's input waits, since it would fit neither in memory nor on disk.
    pub lacks_room: bool,
}
