//! The messages that shards exchange, and the payloads in them.

use deltaflow_ir::NodeId;
use deltaflow_model::{Chunk, CommitTime, Packed, Unpacker, ViewId};
use serde::{Deserialize, Serialize};

use crate::PIECE_WEIGHT;

/// The weight of the rows that one channel processes before the other channels get a turn.
pub(super) const BATCH_WEIGHT: usize = 4 * PIECE_WEIGHT;

/// The payloads of some channels from one shard to another, for one time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeMessage {
    /// The index of the sending shard.
    pub from: usize,
    /// The tick that the payloads belong to.
    pub time: CommitTime,
    pub(super) payloads: Vec<(ExchangeChannel, ChannelPayload)>,
}

/// Identifies a stream of rows between shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum ExchangeChannel {
    /// The input of a node.
    Node(NodeId),
    /// A view's partial changes, on the way to its owner.
    View(ViewId),
}

/// One sender's rows on one channel at one time. They stay packed until they are used, so the duplicate that arrives
/// from the sender's other replica costs little.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ChannelPayload {
    pub(crate) rows: Vec<Packed>,
    /// The rows that encode errors. Only a view's channel has any.
    pub(crate) errors: Vec<Packed>,
}

/// Unpacks all `parts` into one chunk, or returns `None` if there are no parts.
pub(crate) fn unpack(parts: &[Packed]) -> Option<Chunk> {
    let mut rows = Unpacker::new(parts.first()?.layouts().into_iter().enumerate(), parts.iter().map(Packed::len).sum());
    parts.iter().for_each(|part| rows.push(part, 0..part.len()));
    Some(rows.finish())
}
