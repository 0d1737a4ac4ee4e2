//! What an [`Engine`](crate::Engine) is told, and what it tells.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_ir::{Graph, NodeId, ViewPlan};
use deltaflow_model::{Chunk, CommitTime, Diff, Error, Op, TableId, ViewId};
use serde::{Deserialize, Serialize};

use crate::{ExchangeMessage, RescalingState, Run};

/// Commands take effect in order. The first is a tick, and each of the others is as of the last tick before it.
pub enum Command {
    /// Applies the batches in order, all at `time`, which is later than any before. Rows expire and `now()` advances
    /// too. Batches for tables that aren't installed are ignored.
    Tick { time: CommitTime, batches: Vec<(TableId, Op, Chunk)> },
    /// Starts those nodes of `graph` that `tables` and `views` need and that aren't running. Each takes up its
    /// restored state if there is any, and otherwise catches up with its inputs in the background.
    ///
    /// The shards of a cut must all have the same views at each time, and can't drop one and then install at one time.
    /// What they send each other can't be made up for later, so either all the views open with their content, in every
    /// shard, or this shard has restored all that they need.
    Install { graph: Graph, tables: Vec<NodeId>, views: Vec<(ViewId, ViewPlan, Opening)> },
    /// From the next install on, runs these nodes too, and no longer those that were held before. Those that aren't running
    /// begin to send rows between shards as `opening` says, which must be as for the views of that install.
    Hold { held: HeldNodes, opening: Opening },
    /// Frees whatever only these used.
    Drop { tables: Vec<TableId>, views: Vec<ViewId> },
    /// Has each worker report the state of the tables and of `views`, once it has got there and without stopping.
    Checkpoint { views: Vec<ViewId> },
}

/// Nodes that run although no view reads them yet, because other shards are running them.
#[derive(Clone, Debug, Default)]
pub struct HeldNodes {
    /// The nodes and all that they read, in the form that [`deltaflow_plan::shard_graph`] gives them.
    pub graph: Graph,
    /// The nodes to run.
    pub nodes: Vec<NodeId>,
}

/// What is first reported of a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opening {
    /// Its whole content, as of the last tick.
    Content,
    /// Its changes at the next tick, for a caller that has the content already.
    Changes,
}

impl Opening {
    pub(crate) fn first_time(self, now: CommitTime) -> CommitTime {
        if self == Self::Content { now } else { now.next() }
    }
}

/// Only a view's [front](deltaflow_ir::Sharding::owner_of) reports it as completed.
pub enum EngineReport {
    /// These views are complete at `time`, with these changes, if any. Each view is reported once for each tick, in
    /// order. One time may be spread over several reports, since a slow view holds back no other.
    Completed { time: CommitTime, views: Vec<(ViewId, Changes)> },
    /// These views have failed, each for this reason: a count overflowed, an assertion failed, or they changed by more at
    /// one time than memory has room for. What they have completed is right, but they must be dropped, since they will
    /// come to a time that they never complete. A view may be reported more than once, and even after it was dropped.
    ViewsFailed(Vec<(ViewId, String)>),
    /// Every table has applied the ticks through this time.
    Applied(CommitTime),
    /// Each twin of the shard `to` needs this in its [`Inbox`](crate::Inbox), or what this shard's twin sends in its place.
    Message { to: usize, message: ExchangeMessage },
    /// No parcel of an earlier time has yet to be reported, or is still needed. A shard with no others never says so.
    Exchanged { sent_before: CommitTime, received_before: CommitTime },
    /// One worker's part of a checkpoint. Unlike the reports above, it comes in that worker's own process.
    Checkpoint { time: CommitTime, worker: usize, state: WorkerState },
    /// A worker will not report its part, since a node was dropped before it got that far.
    CheckpointAbandoned { time: CommitTime },
    /// A peer was lost, or a table or the disk failed, or a panic was no view's. Nothing more will be completed.
    Failed(String),
}

/// A view's consolidated changes at one time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    pub rows: Chunk,
    /// In a fixed order.
    pub errors: Vec<(Diff, Error)>,
}

/// Changes whenever a [`WorkerState`] that was saved before would be misread.
pub const STATE_VERSION: u32 = 6;

/// All that one worker holds. In a shard of another size, see [`WorkerState::rescale`].
#[derive(Clone, Default)]
pub struct WorkerState {
    pub traces: Vec<(TraceId, Vec<Arc<Run>>)>,
    pub rescaling: Option<RescalingState>,
}

/// One of a node's arrangements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TraceId {
    pub(crate) node: NodeId,
    pub(crate) index: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WorkerStats {
    pub worker: usize,
    /// The processor time that it and its merger have used.
    pub busy: Duration,
    /// The updates that its operators have taken in, including those of nodes that are gone.
    pub updates: u64,
    pub nodes: Vec<NodeStats>,
}

/// One worker's share of a node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStats {
    pub node: NodeId,
    pub busy: Duration,
    pub updates: u64,
    /// In its arrangements, counting updates that will cancel when they are merged.
    pub rows: usize,
    /// In memory.
    pub bytes: usize,
    pub spilled_bytes: usize,
    /// Of the changes that it has yet to take in.
    pub waiting_bytes: usize,
    /// How far it trails the last tick. It holds back the compaction of the arrangements it reads by as much.
    pub compaction_lag: Duration,
    /// The updates that it has taken in since it last completed a time. For a new node, those are its inputs' content.
    pub absorbed: u64,
}
