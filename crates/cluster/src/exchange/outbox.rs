//! Outgoing exchange messages, kept until the receiving shard has checkpointed them, so that it can ask again after a
//! crash.
//!
//! Messages are gathered into chunks. A full chunk never changes, so checkpoints write it only once, and the oldest
//! chunks spill to disk. A receiver that keeps up reads only the newest.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use deltaflow_dataflow::{Buffer, BufferPool, Spillable};
use deltaflow_model::CommitTime;
use serde::{Deserialize, Serialize};

use super::{OutboxMessage, TooOld};

/// A chunk is sealed at this size. A receiver that catches up reads each chunk whole, to get its own part.
const CHUNK_BYTES: usize = 1 << 20;

pub(super) struct ExchangeOutbox {
    pool: Arc<BufferPool<ChunkMessages>>,
    /// The sealed chunks, oldest first. Each held a message that had not been released at the last sealing. Each comes
    /// with the numbers of its messages for each destination shard, which are counted from the opening of the outbox.
    sealed: VecDeque<(Vec<Range<usize>>, Arc<OutboxChunk>)>,
    /// The messages of the chunk that is being filled, by destination shard.
    open: Vec<Vec<OutboxMessage>>,
    open_bytes: usize,
    /// For each destination shard, the number of its first message in the open chunk.
    open_from: Vec<usize>,
    /// For each destination shard, the time through which its messages have been released.
    released: Vec<CommitTime>,
}

/// A sealed group of messages, in memory or on disk.
pub(crate) struct OutboxChunk {
    /// For each destination shard, how many messages there are and the latest of their times.
    summary: Vec<(usize, CommitTime)>,
    /// Whether the messages are bulk. A chunk has only one kind.
    pub(super) is_bulk: bool,
    messages: Arc<Buffer<ChunkMessages>>,
}

/// The messages of one chunk, by destination shard. They are in the order in which they were added, which is only
/// roughly by time.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ChunkMessages(Arc<Vec<Vec<OutboxMessage>>>);

/// What a checkpoint holds of an outbox.
#[derive(Default)]
pub(crate) struct OutboxSnapshot {
    /// For each destination shard, the time through which its messages have been released.
    pub(crate) released: Vec<CommitTime>,
    pub(crate) chunks: Vec<Arc<OutboxChunk>>,
}

/// A reader's position among the messages for one shard.
pub(super) struct OutboxCursor {
    to: usize,
    after: CommitTime,
    /// The number of the next message.
    next: usize,
}

/// Consecutive messages for one shard, which a cursor has passed.
pub(super) enum UnreadMessages {
    Open(Vec<OutboxMessage>),
    Sealed { chunk: Arc<OutboxChunk>, to: usize, skip: usize },
}

impl ExchangeOutbox {
    pub(super) fn new(shards: usize, pool: &Arc<BufferPool<ChunkMessages>>) -> Self {
        Self {
            pool: Arc::clone(pool),
            sealed: VecDeque::new(),
            open: vec![Vec::new(); shards],
            open_bytes: 0,
            open_from: vec![0; shards],
            released: vec![CommitTime::default(); shards],
        }
    }

    pub(super) fn restore(&mut self, OutboxSnapshot { released, chunks }: OutboxSnapshot) {
        self.seal();
        released.into_iter().enumerate().for_each(|(to, through)| self.release(to, through));
        chunks.into_iter().for_each(|chunk| self.push_sealed(chunk));
    }

    /// Queues `messages` for the shard `to`.
    ///
    /// A replica that is replaying produces messages that have already been released. They are queued all the same,
    /// until the next sealing, so that a reader that is further behind than expected never misses one without being
    /// told.
    pub(super) fn extend(&mut self, to: usize, messages: Vec<OutboxMessage>) {
        for message in messages {
            self.open_bytes += message.size();
            self.open[to].push(message);
            if self.open_bytes >= CHUNK_BYTES {
                self.seal();
            }
        }
    }

    pub(super) fn release(&mut self, to: usize, through: CommitTime) {
        self.released[to] = self.released[to].max(through);
    }

    /// Whether the messages fit neither in memory nor on disk.
    pub(super) fn is_overdrawn(&self) -> bool {
        self.pool.is_overdrawn()
    }

    pub(super) fn kept(&mut self) -> OutboxSnapshot {
        self.seal();
        self.sealed.retain(|(_, chunk)| chunk.is_wanted(&self.released));
        let chunks = self.sealed.iter().map(|(_, chunk)| Arc::clone(chunk)).collect();
        OutboxSnapshot { released: self.released.clone(), chunks }
    }

    pub(super) fn cursor(&self, to: usize, after: CommitTime) -> Result<OutboxCursor, TooOld> {
        if after < self.released[to] {
            Err(TooOld)
        } else {
            Ok(OutboxCursor { to, after, next: self.skip_gone(to, 0) })
        }
    }

    /// Advances `cursor` past some messages and returns them, or returns `None` if it has passed them all. Some of them
    /// may be no later than the time that the cursor was made for.
    pub(super) fn next(&self, cursor: &mut OutboxCursor) -> Result<Option<UnreadMessages>, TooOld> {
        let to = cursor.to;
        loop {
            // Unread messages may have been released. That is an error only if the reader needed them.
            let next = self.skip_gone(to, cursor.next);
            if next > cursor.next && cursor.after < self.released[to] {
                return Err(TooOld);
            }
            let Some((numbers, chunk)) = self.first_sealed_from(to, next) else {
                let unread = &self.open[to][next - self.open_from[to]..];
                cursor.next = next + unread.len();
                return Ok((!unread.is_empty()).then(|| UnreadMessages::Open(unread.to_vec())));
            };
            cursor.next = numbers.end;
            if chunk.summary[to].1 > cursor.after {
                return Ok(Some(UnreadMessages::Sealed { chunk: Arc::clone(chunk), to, skip: next - numbers.start }));
            }
        }
    }

    /// The number of the first message for the shard `to` that is still kept, from the number `from` on.
    fn skip_gone(&self, to: usize, from: usize) -> usize {
        from.max(self.first_sealed_from(to, from).map_or(self.open_from[to], |(numbers, _)| numbers.start))
    }

    /// The first sealed chunk that has a message for the shard `to` from the number `from` on, with its numbers for
    /// that shard.
    fn first_sealed_from(&self, to: usize, from: usize) -> Option<(&Range<usize>, &Arc<OutboxChunk>)> {
        let later = self.sealed.range(self.sealed.partition_point(|(numbers, _)| numbers[to].end <= from)..);
        later.map(|(numbers, chunk)| (&numbers[to], chunk)).find(|(numbers, _)| !numbers.is_empty())
    }

    /// Seals the open chunk, and drops the oldest chunks while all their messages have been released.
    fn seal(&mut self) {
        while self.sealed.pop_front_if(|(_, chunk)| !chunk.is_wanted(&self.released)).is_some() {}
        if std::mem::take(&mut self.open_bytes) > 0 {
            let messages = ChunkMessages(Arc::new(self.open.iter_mut().map(std::mem::take).collect()));
            self.push_sealed(OutboxChunk::new(messages, &self.pool));
        }
    }

    fn push_sealed(&mut self, chunk: Arc<OutboxChunk>) {
        let number = |(first, &(count, _)): (&mut usize, &(usize, _))| std::mem::replace(first, *first + count)..*first;
        self.sealed.push_back((self.open_from.iter_mut().zip(&chunk.summary).map(number).collect(), chunk));
    }
}

impl OutboxChunk {
    pub(crate) fn new(messages: ChunkMessages, pool: &Arc<BufferPool<ChunkMessages>>) -> Arc<Self> {
        let latest = |messages: &[OutboxMessage]| messages.iter().map(|message| message.time).max().unwrap_or_default();
        let summary = messages.0.iter().map(|messages| (messages.len(), latest(messages))).collect();
        let is_bulk = messages.0.iter().flatten().any(OutboxMessage::is_bulk);
        Arc::new(Self { summary, is_bulk, messages: pool.hold(messages) })
    }

    /// The chunk's messages, which are read from disk if they were spilled.
    pub(crate) fn read(&self) -> ChunkMessages {
        self.messages.read()
    }

    fn is_wanted(&self, released: &[CommitTime]) -> bool {
        self.summary.iter().zip(released).any(|((_, latest), released)| latest > released)
    }
}

impl Spillable for ChunkMessages {
    fn bytes(&self) -> usize {
        self.0.iter().flatten().map(OutboxMessage::size).sum()
    }
}

impl UnreadMessages {
    /// The messages that are later than `after`. This may wait for the disk if they are sealed.
    pub(super) fn read(self, after: CommitTime) -> Vec<OutboxMessage> {
        let mut messages = match self {
            Self::Open(messages) => messages,
            Self::Sealed { chunk, to, skip } => chunk.read().0[to][skip..].to_vec(),
        };
        messages.retain(|message| message.time > after);
        messages
    }
}
