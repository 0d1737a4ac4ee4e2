//! The commands that an [`Engine`](crate::Engine) takes, and the reports that it makes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use deltaflow_ir::{Graph, NodeId, TableIndex, ViewPlan};
use deltaflow_model::{Chunk, CommitTime, Diff, Error, Op, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{ExchangeMessage, RowSet, Run};

/// An instruction to the engine. Commands take effect in order. The first must be a tick, and every other kind takes
/// effect as of the last tick before it.
pub enum Command {
    /// Applies the batches in order, all at `time`, which is later than any before. Rows expire and `now()` advances
    /// too. Batches for tables that aren't installed are ignored.
    Tick {
        /// The commit time of the tick.
        time: CommitTime,
        /// Each batch with its table and its operation.
        batches: Vec<(TableId, Op, Chunk)>,
    },
    /// Starts the nodes of `graph` that `tables` and `views` need and that are not running. Each node resumes from its
    /// restored state if there is any, and otherwise backfills from its inputs in the background.
    ///
    /// All shards must have the same views at each time, and cannot drop a view and then install one at the same time.
    /// Rows that shards exchange cannot be sent later, so either all the views open with their content in every shard,
    /// or this shard has restored all the state that they need.
    Install {
        /// The nodes of the tables and views, and all that they read.
        graph: Graph,
        /// The nodes of `graph` that are tables to start.
        tables: Vec<NodeId>,
        /// Each view with its plan and what to report of it first.
        views: Vec<(ViewId, ViewPlan, Opening)>,
    },
    /// From the next install on, runs these nodes too, in place of those of any earlier `Hold`.
    Hold {
        /// The nodes to run although no view reads them.
        held: HeldNodes,
        /// What the nodes that are not running yet first send to other shards. It must match the views of that install.
        opening: Opening,
    },
    /// From the next install on, maintains these indexes of tables in place of any earlier ones, and publishes their
    /// [snapshots](crate::TableSnapshots). The graph of that install must have their nodes.
    Index(BTreeMap<TableIndex, NodeId>),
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
    },
}

/// Nodes that run although no view reads them yet, because other shards are running them.
#[derive(Clone, Debug, Default)]
pub struct HeldNodes {
    /// The nodes and all that they read, in the form that [`deltaflow_plan::shard_graph`] gives them.
    pub graph: Graph,
    /// The nodes to run.
    pub nodes: Vec<NodeId>,
}

/// What the first report of a view contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opening {
    /// The view's whole content, as of the last tick.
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
        /// The runs to save.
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

/// The version of the saved state. Raise it whenever a [`WorkerState`] that was saved earlier would be misread.
pub const STATE_VERSION: u32 = 11;

/// All the state of one worker. To restore it with a different number of workers, see [`WorkerState::rescale`].
#[derive(Clone, Default)]
pub struct WorkerState {
    /// The runs of each arrangement, oldest first.
    pub traces: Vec<(TraceId, Vec<Arc<Run>>)>,
    /// The former workers' state that this worker must redistribute, if the number of workers has changed.
    pub rescaling: Option<RescalingState>,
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
        let mut parts = vec![RescalingState { workers, states: Vec::new() }; threads];
        states.into_iter().enumerate().for_each(|(index, state)| parts[index % threads].states.push(state));
        parts.into_iter().map(|rescaling| Self { traces: Vec::new(), rescaling: Some(rescaling) }).collect()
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
    pub(crate) node: NodeId,
    pub(crate) index: usize,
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
    /// The time since the reading began.
    pub elapsed: Duration,
}

impl BackfillStats {
    /// The share of the rows that has been read, from 0 to 1.
    pub fn share_read(&self) -> f64 {
        self.rows_read as f64 / self.rows as f64
    }

    /// How long the other rows will take at the speed so far, or `None` if none has been read.
    pub fn time_left(&self) -> Option<Duration> {
        let ratio = self.rows.saturating_sub(self.rows_read) as f64 / self.rows_read as f64;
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
    /// The rows in the node's arrangements, counting updates that will cancel when they are merged.
    pub rows: usize,
    /// The bytes of the node's arrangements that are in memory.
    pub bytes: usize,
    /// The bytes of the node's arrangements that are only on disk.
    pub spilled_bytes: usize,
    /// The bytes of the input changes that the node has yet to process.
    pub waiting_bytes: usize,
    /// How far the node trails the last tick. It delays the compaction of the arrangements that it reads by as much.
    pub compaction_lag: Duration,
    /// The updates that the node has processed since it last completed a time. For a new node, this is its backfill
    /// progress.
    pub absorbed: u64,
}
