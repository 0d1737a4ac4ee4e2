//! What the collector hears.

use deltaflow_ir::{NodeId, Route};
use deltaflow_model::{Chunk, CommitTime, Layout, Value, ViewId};
use serde::{Deserialize, Serialize};

use crate::{ExchangeMessage, Opening};

/// The first worker announces each order before any other's word of its effects can come.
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
    /// A node is to be sent what so many shards have for it, from the time `first` on.
    Importing {
        node: NodeId,
        route: Route,
        senders: usize,
        first: CommitTime,
    },
    Installed(InstalledView),
    Dropped {
        views: Vec<ViewId>,
        sinks: Vec<SinkId>,
        crossings: Vec<NodeId>,
    },
    Rows {
        sink: SinkId,
        time: CommitTime,
        rows: Chunk,
    },
    Advanced {
        sink: SinkId,
        worker: usize,
        frontier: CommitTime,
    },
    /// These views need an operator that has failed on some worker, each for this reason.
    ViewsFailed(Vec<(ViewId, String)>),
    /// From another shard.
    Message(ExchangeMessage),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct InstalledView {
    pub(crate) id: ViewId,
    pub(crate) layouts: Vec<Layout>,
    pub(crate) opening: Opening,
    /// None, if this shard has no share of it.
    pub(crate) watches: Vec<Watch>,
    /// How many shards have a share, and after how many crossings.
    pub(crate) shares: usize,
    pub(crate) round: usize,
    /// This shard's exports that it can't do without.
    pub(crate) exports: Vec<SinkId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SinkId {
    pub(crate) node: NodeId,
    /// How many of the node's columns say which member of a family a row belongs to.
    pub(crate) instance_width: usize,
    pub(crate) purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// The node's changes.
    Changes,
    /// The node's content, for the views that came with this one of the installs.
    Content { install: u64 },
    /// No rows, just how far a table has got.
    Pacing,
    /// The node's input, on its way to the shards that run the node.
    Export,
}

/// A view's interest in a sink.
#[derive(Serialize, Deserialize)]
pub(crate) struct Watch {
    pub(crate) sink: SinkId,
    pub(crate) instance: Vec<Value>,
    pub(crate) holds_errors: bool,
}

impl SinkId {
    pub(crate) fn export(node: NodeId) -> Self {
        Self { node, instance_width: 0, purpose: Purpose::Export }
    }
}
