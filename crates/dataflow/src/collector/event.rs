//! The events that the collector receives.

use deltaflow_ir::{NodeId, Route};
use deltaflow_model::{Chunk, CommitTime, Layout, Value, ViewId};
use serde::{Deserialize, Serialize};

use crate::{BackfillStatus, ExchangeMessage, Opening};

/// A message to the collector. The first worker announces each command before any worker's results for it can arrive.
#[derive(Serialize, Deserialize)]
pub(crate) enum CollectorEvent {
    Tick(CommitTime),
    SinkAdded(SinkId),
    /// The rows of a node's [`Purpose::Export`] sink are to follow `route`, from the time `first` on.
    Exporting {
        node: NodeId,
        route: Route,
        round: usize,
        first: CommitTime,
    },
    /// A node receives rows from this many shards, from the time `first` on.
    Importing {
        node: NodeId,
        route: Route,
        senders: usize,
        first: CommitTime,
    },
    Installed(InstalledView),
    /// A view that is not installed yet is being backfilled, and will depend on these exports, if this shard has them.
    Backfilling {
        view: ViewId,
        exports: Vec<SinkId>,
    },
    /// How the sliced backfills stand on one worker.
    Backfills(BackfillStatus),
    Dropped {
        views: Vec<ViewId>,
        sinks: Vec<SinkId>,
        exchanges: Vec<NodeId>,
    },
    /// Some of a sink's changes at one time, from one worker.
    Rows {
        sink: SinkId,
        lane: SinkLane,
        time: CommitTime,
        rows: Chunk,
    },
    /// The workers of one process have sent all of a sink's changes before `frontier`.
    Advanced {
        sink: SinkId,
        process: usize,
        frontier: CommitTime,
    },
    /// These views need an operator that has failed on some worker, each for this reason.
    ViewsFailed(Vec<(ViewId, String)>),
    /// The collector echoes this, so that the worker knows how much of what it sent in a lane has been taken in.
    Marker {
        worker: usize,
        lane: SinkLane,
        marker: u64,
    },
    /// One worker has room for more of a node's input from other shards, after this batch of it.
    ImportHasRoom {
        node: NodeId,
        batch: u64,
    },
    /// A message from another shard, and something to drop once it has been taken in.
    Message(ExchangeMessage, #[serde(skip)] Option<Box<dyn Send>>),
}

/// The way by which rows reach the collector. Each has a window of credit of its own.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SinkLane {
    /// The rows are handled as they come.
    Prompt,
    /// The rows are of a costly view, and are handled a few at a time between the others.
    Bulk,
}

/// What the collector needs to know about a view that has just been installed.
#[derive(Serialize, Deserialize)]
pub(crate) struct InstalledView {
    pub(crate) id: ViewId,
    pub(crate) layouts: Vec<Layout>,
    pub(crate) opening: Opening,
    /// The sinks that the view reads. It is empty if this shard computes no part of the view.
    pub(crate) watches: Vec<Watch>,
    /// How many shards compute a part of the view.
    pub(crate) shares: usize,
    /// How many shard exchanges lie between the tables and the view.
    pub(crate) round: usize,
    /// The exports of this shard that the view depends on.
    pub(crate) exports: Vec<SinkId>,
}

/// Identifies a sink: a stream of a node's rows from all workers to the collector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SinkId {
    pub(crate) node: NodeId,
    /// How many leading columns of the node say which instance of a parameterized plan a row belongs to.
    pub(crate) instance_width: usize,
    pub(crate) purpose: Purpose,
}

/// What a sink carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// The node's changes.
    Changes,
    /// The node's whole content, for the views that were added by the install with this number.
    Content { install: u64 },
    /// No rows, only the progress of a table.
    Pacing,
    /// The node's input, on its way to the shards that run the node.
    Export,
}

/// A view's subscription to a sink.
#[derive(Serialize, Deserialize)]
pub(crate) struct Watch {
    pub(crate) sink: SinkId,
    /// The parameter values that select the view's rows from the sink.
    pub(crate) instance: Vec<Value>,
    /// Whether the sink carries the view's errors instead of its rows.
    pub(crate) holds_errors: bool,
}

impl SinkId {
    pub(crate) fn export(node: NodeId) -> Self {
        Self { node, instance_width: 0, purpose: Purpose::Export }
    }
}
