//! Outgoing exchange messages, kept until the receiving shard has checkpointed them, so that it can ask again after a
//! crash.
//!
//! Each message is referred to twice: from the queue of its destination, for sending, and from a chunk, for
//! checkpoints.

use std::collections::VecDeque;
use std::sync::Arc;

use deltaflow_model::CommitTime;
use serde::{Deserialize, Serialize};

use super::{OutboxMessage, TooOld};

const CHUNK_BYTES: usize = 4 << 20;

pub(super) struct ExchangeOutbox {
    /// The queue for each destination shard.
    queues: Vec<Queue>,
    /// The sealed chunks, each of which holds at least one message that had not been released at the last sealing.
    chunks: Vec<Arc<OutboxChunk>>,
    /// The chunk to which new messages are added.
    open: OutboxChunk,
}

/// A group of messages, each with its destination shard. A sealed chunk never changes, so it is written to disk only
/// once.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct OutboxChunk {
    messages: Vec<(usize, OutboxMessage)>,
    bytes: usize,
}

/// What a checkpoint holds of an outbox.
#[derive(Default)]
pub(crate) struct OutboxSnapshot {
    /// For each destination shard, the time through which its messages have been released.
    pub(crate) released: Vec<CommitTime>,
    pub(crate) chunks: Vec<Arc<OutboxChunk>>,
}

#[derive(Clone, Default)]
struct Queue {
    /// The messages in the order in which they were added, which is only roughly by time.
    messages: VecDeque<OutboxMessage>,
    /// How many messages have been removed from the front of the queue.
    gone: usize,
    released: CommitTime,
}

/// A reader's position in the queue for one shard.
pub(super) struct OutboxCursor {
    to: usize,
    after: CommitTime,
    /// The index of the next message, counting those that have been removed from the queue.
    next: usize,
}

impl ExchangeOutbox {
    pub(super) fn new(shards: usize) -> Self {
        Self { queues: vec![Queue::default(); shards], chunks: Vec::new(), open: OutboxChunk::default() }
    }

    pub(super) fn restore(&mut self, OutboxSnapshot { released, chunks }: OutboxSnapshot) {
        released.into_iter().enumerate().for_each(|(to, through)| self.release(to, through));
        for (to, message) in chunks.iter().flat_map(|chunk| &chunk.messages) {
            let queue = &mut self.queues[*to];
            queue.messages.extend((message.time > queue.released).then(|| message.clone()));
        }
        self.chunks.extend(chunks);
    }

    /// Queues `messages` for the shard `to`.
    ///
    /// A replica that is replaying produces messages that have already been released. They are queued all the same,
    /// until the next release, so that a reader that is further behind than expected never misses one without being
    /// told.
    pub(super) fn extend(&mut self, to: usize, messages: Vec<OutboxMessage>) {
        for message in messages {
            self.open.bytes += message.bytes.len() + size_of::<OutboxMessage>();
            self.open.messages.push((to, message.clone()));
            self.queues[to].messages.push_back(message);
            if self.open.bytes >= CHUNK_BYTES {
                self.seal();
            }
        }
    }

    pub(super) fn release(&mut self, to: usize, through: CommitTime) {
        let queue = &mut self.queues[to];
        queue.released = queue.released.max(through);
        while queue.messages.pop_front_if(|message| message.time <= queue.released).is_some() {
            queue.gone += 1;
        }
    }

    pub(super) fn kept(&mut self) -> OutboxSnapshot {
        self.seal();
        OutboxSnapshot {
            released: self.queues.iter().map(|queue| queue.released).collect(),
            chunks: self.chunks.clone(),
        }
    }

    pub(super) fn cursor(&self, to: usize, after: CommitTime) -> Result<OutboxCursor, TooOld> {
        let queue = &self.queues[to];
        if after < queue.released { Err(TooOld) } else { Ok(OutboxCursor { to, after, next: queue.gone }) }
    }

    /// Returns the next message for `cursor`, or `None` if it has read them all.
    pub(super) fn next(&self, cursor: &mut OutboxCursor) -> Result<Option<OutboxMessage>, TooOld> {
        let queue = &self.queues[cursor.to];
        // Unread messages have been released. That is an error only if the reader needed them.
        if cursor.next < queue.gone {
            *cursor = self.cursor(cursor.to, cursor.after)?;
        }
        debug_assert!(cursor.next <= queue.gone + queue.messages.len(), "a cursor never passes the end of its queue");
        let mut unread = queue.messages.range(cursor.next - queue.gone..).inspect(|_| cursor.next += 1);
        Ok(unread.find(|message| message.time > cursor.after).cloned())
    }

    /// Seals the open chunk, and drops the chunks whose messages have all been released.
    fn seal(&mut self) {
        let is_wanted = |(to, message): &(usize, OutboxMessage)| message.time > self.queues[*to].released;
        self.chunks.push(Arc::new(std::mem::take(&mut self.open)));
        self.chunks.retain(|chunk| chunk.messages.iter().rev().any(is_wanted));
    }
}
