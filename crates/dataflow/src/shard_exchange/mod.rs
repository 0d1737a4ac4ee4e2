//! Carries rows between shards, as parcels that may come late, early, twice, and from either twin.
//!
//! ```text
//! sinks ─┬─▶ export ─▶ outgoing ══ parcels ══▶ incoming ─┬─▶ import ─▶ workers
//!        └─▶ a view's share ─┘                           └─▶ a view's changes
//! ```
//!
//! Rows cross in *strands*. At every tick, each shard that feeds a strand sends one *load*, often empty, to each shard that
//! reads it, and a reader goes on once it has a load from them all. So a slow strand holds back no other.
//!
//! Invariant: a load follows from the log, its sender, its strand and its time. Twins' loads may list their rows
//! differently, so a load is taken whole from one of them.

mod export;
mod import;
mod incoming;
mod outgoing;

use std::sync::{Weak, mpsc};

use deltaflow_ir::NodeId;
use deltaflow_model::{Chunk, CommitTime, Packed, Unpacker, ViewId};
use serde::{Deserialize, Serialize};

pub(crate) use self::export::Export;
pub(crate) use self::import::Import;
pub(crate) use self::incoming::Incoming;
pub(crate) use self::outgoing::Outgoing;
use crate::PIECE_WEIGHT;
use crate::collector::CollectorEvent;

/// The weight of the rows of a strand that are dealt with before the others get a turn.
const BATCH_WEIGHT: usize = 4 * PIECE_WEIGHT;

/// Some of what one shard has for another at one time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeMessage {
    pub from: usize,
    pub time: CommitTime,
    payloads: Vec<(ExchangeChannel, ChannelPayload)>,
}

/// Takes parcels for an engine, on any thread, and drops them once the engine is gone.
#[derive(Clone, Default)]
pub struct Inbox(pub(crate) Weak<mpsc::Sender<Vec<CollectorEvent>>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum ExchangeChannel {
    /// The input of a node.
    Node(NodeId),
    /// A view's changes, on the way to its front.
    View(ViewId),
}

/// It stays packed until it is used, so the one that comes second, from the other twin, costs little.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ChannelPayload {
    pub(crate) rows: Vec<Packed>,
    /// Only a view has any.
    pub(crate) errors: Vec<Packed>,
}

impl Inbox {
    pub fn put(&self, message: ExchangeMessage) {
        self.0.upgrade().inspect(|events| drop(events.send(vec![CollectorEvent::Message(message)])));
    }
}

/// The rows of all `parts`, if there are any.
pub(crate) fn unpack(parts: &[Packed]) -> Option<Chunk> {
    let mut rows = Unpacker::new(parts.first()?.layouts().into_iter().enumerate(), parts.iter().map(Packed::len).sum());
    parts.iter().for_each(|part| rows.push(part, 0..part.len()));
    Some(rows.finish())
}
