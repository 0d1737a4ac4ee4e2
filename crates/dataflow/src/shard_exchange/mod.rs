//! Carries rows between shards, in messages that may arrive late, early, twice, and from any replica of the sender.
//!
//! ```text
//! sinks ─┬─▶ export ─▶ outgoing ══ parcels ══▶ incoming ─┬─▶ import ─▶ workers
//!        └─▶ a view's share ─┘                           └─▶ a view's changes
//! ```
//!
//! Rows travel on *channels*. At every tick, each shard that feeds a channel sends one *payload*, often empty, to each
//! shard that reads it, and a reader proceeds once it has a payload from them all. So a slow channel delays no other.
//!
//! Invariant: a payload is determined by the log, its sender, its channel and its time. Two replicas may list a
//! payload's rows in different orders, so each payload is taken whole from one of them.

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

/// The weight of the rows that one channel processes before the other channels get a turn.
const BATCH_WEIGHT: usize = 4 * PIECE_WEIGHT;

/// The payloads of some channels from one shard to another, for one time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExchangeMessage {
    /// The index of the sending shard.
    pub from: usize,
    /// The tick that the payloads belong to.
    pub time: CommitTime,
    payloads: Vec<(ExchangeChannel, ChannelPayload)>,
}

/// Accepts exchange messages for an engine, on any thread, and discards them once the engine is gone.
#[derive(Clone, Default)]
pub struct Inbox(pub(crate) Weak<mpsc::Sender<Vec<CollectorEvent>>>);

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

impl Inbox {
    /// Passes `message` to the engine. It never blocks, and duplicates are harmless.
    pub fn put(&self, message: ExchangeMessage) {
        self.0.upgrade().inspect(|events| drop(events.send(vec![CollectorEvent::Message(message)])));
    }
}

/// Unpacks all `parts` into one chunk, or returns `None` if there are no parts.
pub(crate) fn unpack(parts: &[Packed]) -> Option<Chunk> {
    let mut rows = Unpacker::new(parts.first()?.layouts().into_iter().enumerate(), parts.iter().map(Packed::len).sum());
    parts.iter().for_each(|part| rows.push(part, 0..part.len()));
    Some(rows.finish())
}
