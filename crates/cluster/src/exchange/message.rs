//! Exchange messages as they are sent and kept: encoded once, and split into fragments so that none blocks a connection
//! for long.

use std::collections::{BTreeMap, HashMap, VecDeque};

use bytes::Bytes;
use deltaflow_dataflow::ExchangeMessage;
use deltaflow_model::CommitTime;
use serde::{Deserialize, Serialize};

use crate::checkpoint::nonce;

/// A connection queues up to 16 messages at each end, so a tick waits behind some 8 MiB of fragments.
const FRAGMENT_BYTES: usize = 256 << 10;
/// So many of each shard's latest messages are remembered, which is those of about three ticks.
const RECENT_MESSAGES: usize = 16;
/// Only messages up to this size are remembered. Larger ones have rows, which two replicas seldom list in one order.
const MAX_RECENT_BYTES: usize = 4 << 10;

/// An encoded exchange message, a fragment of a large one, or a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OutboxMessage {
    /// The shard that sent the message.
    pub(crate) from: usize,
    pub(crate) time: CommitTime,
    pub(super) kind: MessageKind,
    pub(super) bytes: Bytes,
}

/// What the bytes of an [`OutboxMessage`] hold.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum MessageKind {
    Whole,
    Fragment(Fragment),
    /// The sender's tables have reached the message's time, and `punctual_views` of its views are keeping up with them.
    Heartbeat {
        punctual_views: usize,
    },
    /// A fragment of a [bulk](ExchangeMessage::is_bulk) message, which other messages overtake.
    Bulk(Fragment),
}

/// Identifies one fragment of a large exchange message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Fragment {
    /// A random id of the encoded message. Two replicas' messages can differ, so their fragments must not be mixed.
    message_id: u64,
    number: usize,
    of: usize,
}

/// The fragments of the exchange messages that have arrived only in part, by time and id.
#[derive(Default)]
pub(super) struct Reassembly(HashMap<(CommitTime, u64), BTreeMap<usize, Bytes>>);

/// The small messages that have lately arrived from one replica of each shard, and not yet from the other.
#[derive(Default)]
pub(super) struct RecentMessages(BTreeMap<usize, VecDeque<Bytes>>);

impl RecentMessages {
    /// Records `message`, and returns whether the same bytes have arrived before. The engine would only discard them.
    pub(super) fn is_repeated(&mut self, message: &OutboxMessage) -> bool {
        if !matches!(message.kind, MessageKind::Whole) || message.bytes.len() > MAX_RECENT_BYTES {
            return false;
        }
        let recent = self.0.entry(message.from).or_default();
        let first_copy = recent.iter().position(|bytes| *bytes == message.bytes).and_then(|at| recent.remove(at));
        if first_copy.is_none() {
            recent.truncate(RECENT_MESSAGES - 1);
            recent.push_front(message.bytes.clone());
        }
        first_copy.is_some()
    }
}

impl OutboxMessage {
    /// The memory that the message takes.
    pub(super) fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }

    pub(super) fn is_bulk(&self) -> bool {
        matches!(self.kind, MessageKind::Bulk(_))
    }

    pub(super) fn heartbeat(from: usize, time: CommitTime, punctual_views: usize) -> Self {
        Self { from, time, kind: MessageKind::Heartbeat { punctual_views }, bytes: Bytes::new() }
    }
}

impl Reassembly {
    /// Adds `message`, and returns all the fragments of its exchange message in order if they have now arrived.
    /// Anything earlier than `needed_from` is discarded.
    pub(super) fn join(&mut self, message: OutboxMessage, needed_from: CommitTime) -> Option<Vec<Bytes>> {
        self.0.retain(|&(time, _), _| time >= needed_from);
        let OutboxMessage { time, kind, bytes, .. } = Some(message).filter(|message| message.time >= needed_from)?;
        let Fragment { message_id, number, of } = match kind {
            MessageKind::Whole => return Some(vec![bytes]),
            MessageKind::Fragment(fragment) | MessageKind::Bulk(fragment) => fragment,
            MessageKind::Heartbeat { .. } => return None,
        };
        let fragments = self.0.entry((time, message_id)).or_default();
        fragments.insert(number, bytes);
        (fragments.len() == of).then_some(())?;
        self.0.remove(&(time, message_id)).map(|fragments| fragments.into_values().collect())
    }
}

pub(super) fn write(message: &ExchangeMessage) -> Vec<OutboxMessage> {
    let bytes = postcard::to_stdvec(message).expect("an exchange message is plain data");
    split(message.from, message.time, &bytes.into_boxed_slice().into(), message.is_bulk())
}

pub(super) fn split(from: usize, time: CommitTime, bytes: &Bytes, is_bulk: bool) -> Vec<OutboxMessage> {
    let of = bytes.len().div_ceil(FRAGMENT_BYTES);
    let id = nonce();
    let kind = |fragment| match of {
        _ if is_bulk => MessageKind::Bulk(fragment),
        1 => MessageKind::Whole,
        _ => MessageKind::Fragment(fragment),
    };
    let message = |(number, fragment)| OutboxMessage {
        from,
        time,
        kind: kind(Fragment { message_id: id, number, of }),
        bytes: bytes.slice_ref(fragment),
    };
    bytes.chunks(FRAGMENT_BYTES).enumerate().map(message).collect()
}

/// Decodes an exchange message. One that cannot be decoded is treated as lost, since the other replica's copy may
/// serve.
pub(super) fn open(fragments: &[Bytes]) -> Option<ExchangeMessage> {
    let message =
        if let [only] = fragments { postcard::from_bytes(only) } else { postcard::from_bytes(&fragments.concat()) };
    message.inspect_err(|error| tracing::error!("cannot read an exchange message from another shard: {error}")).ok()
}
