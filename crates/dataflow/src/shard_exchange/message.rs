//! The messages that shards exchange, and the payloads in them.

use deltaflow_ir::NodeId;
use deltaflow_model::{Chunk, CommitTime, Packed, Unpacker, ViewId};
use serde::{Deserialize, Serialize};

use super::blocks::ReceivedRows;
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
    /// The channels whose payloads are empty, as most are at most ticks.
    pub(super) empty: Vec<ExchangeChannel>,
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
    /// `None` unless this is one part of a payload that was too large to send at once.
    pub(super) part: Option<PayloadPart>,
}

/// Identifies one part of a large payload.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PayloadPart {
    /// A random id of the sending end. Two replicas divide a payload differently, so their parts must not be mixed.
    pub(super) sender_id: u64,
    pub(super) number: usize,
    pub(super) is_last: bool,
}

/// The rows of whole payloads that have arrived.
#[derive(Default)]
pub(crate) struct ReceivedPayload {
    pub(crate) rows: Vec<ReceivedRows>,
    pub(crate) errors: Vec<Packed>,
}

impl ExchangeMessage {
    pub(super) fn new(from: usize, time: CommitTime) -> Self {
        Self { from, time, payloads: Vec::new(), empty: Vec::new() }
    }

    pub(super) fn add(&mut self, channel: ExchangeChannel, payload: ChannelPayload) {
        if payload.rows.is_empty() && payload.errors.is_empty() && payload.part.is_none() {
            self.empty.push(channel);
        } else {
            self.payloads.push((channel, payload));
        }
    }

    /// Puts the channels in order. Both replicas then mostly send the same bytes, and the receiver need not decode the
    /// second copy.
    pub(super) fn sorted(mut self) -> Self {
        self.empty.sort_unstable();
        self.payloads.sort_unstable_by_key(|&(channel, _)| channel);
        self
    }

    /// Whether the message is a part of a large payload that was sent ahead of the rest.
    pub fn is_bulk(&self) -> bool {
        self.payloads.iter().any(|(_, payload)| payload.part.is_some_and(|part| !part.is_last))
    }
}

impl ChannelPayload {
    pub(crate) fn new(rows: Vec<Packed>, errors: Vec<Packed>) -> Self {
        Self { rows, errors, part: None }
    }
}

impl ReceivedPayload {
    pub(super) fn extend(&mut self, other: Self) {
        self.rows.extend(other.rows);
        self.errors.extend(other.errors);
    }
}

/// Takes about one batch from the end of `rows`, at most `room` in weight, and unpacks it into one chunk. Returns
/// `None` if there are no rows or no room.
pub(crate) fn unpack_batch(rows: &mut Vec<ReceivedRows>, room: &mut usize) -> Option<Chunk> {
    let mut parts = Vec::new();
    while let Some(part) = rows.pop_if(|_| *room > 0) {
        *room = room.saturating_sub(part.weight());
        parts.push(part.read());
    }
    rows.iter().rev().take(parts.len()).for_each(|next| next.prefetch());
    let len = parts.iter().map(|part| part.len()).sum();
    let mut unpacker = Unpacker::new(parts.first()?.layouts().into_iter().enumerate(), len);
    parts.iter().for_each(|part| unpacker.push(part, 0..part.len()));
    Some(unpacker.finish())
}
