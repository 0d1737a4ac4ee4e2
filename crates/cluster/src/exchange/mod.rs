//! A replica's exchange messages to and from the other shards, independent of the transport.
//!
//! The transport must deliver each message for a shard to each of that shard's replicas at least once. It may come from
//! either replica of the sender, in any order. A replica that restarts asks again for all messages after its
//! checkpoint.
//!
//! A new view may send a whole table, faster than the receiver can store it. Those *bulk* messages have an outbox of
//! their own, and are sent only when no other message is waiting, and only as fast as the receiver takes them in.
//!
//! Invariant: a message is kept until its receiver has released it, even across restarts, since checkpoints include the
//! outbox. So each shard takes its checkpoints independently, and no failure makes another shard roll back.

mod message;
mod outbox;

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::Build;
use deltaflow_dataflow::{BufferPool, ExchangeMessage, Inbox, MemoryBudget};
use deltaflow_ir::Place;
use deltaflow_log::flow_control::OtherShards;
use deltaflow_model::CommitTime;
use deltaflow_model::containment::escalate;
use futures::stream::{self, PollNext};
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};

pub(crate) use self::message::OutboxMessage;
use self::message::{MessageKind, Reassembly, RecentMessages};
pub(crate) use self::outbox::{ChunkMessages, OutboxChunk, OutboxSnapshot};
use self::outbox::{ExchangeOutbox, OutboxCursor, UnreadMessages};

/// How often a shard tells the owner shards how far it has got, in commit time.
pub(crate) const HEARTBEAT_EVERY: Duration = Duration::from_secs(1);
/// How many bytes of bulk messages may wait for the engine. It is more than a connection buffers, so the engine takes in
/// all that is ahead of a tick's message in one pass over its own queue.
const MAX_WAITING_BULK_BYTES: usize = 24 << 20;

/// One replica's outbox and inbox for exchange with other shards. Clones refer to the same endpoint.
#[derive(Clone)]
pub(crate) struct ExchangeEndpoint(Arc<EndpointState>);

struct EndpointState {
    place: Place,
    /// The outbox for ordinary messages, and then the one for bulk.
    outboxes: [Mutex<ExchangeOutbox>; 2],
    /// For each destination shard, wakes the streams that wait for its next message.
    queued: Vec<Notify>,
    inbox: Mutex<Inbox>,
    /// Has a permit for each byte of bulk that may yet wait for the engine.
    bulk_permits: Arc<Semaphore>,
    reassembly: Mutex<Reassembly>,
    recent: Mutex<RecentMessages>,
    /// The latest heartbeat from each shard: its time, and how many of its views are keeping up.
    heartbeats: Mutex<Vec<(CommitTime, usize)>>,
    /// The time of the oldest checkpoint that this replica might restart from.
    saved: Mutex<CommitTime>,
    /// The exchange's progress, which is `None` until the replica knows the position that it starts from.
    progress: watch::Sender<Option<ExchangeProgress>>,
}

/// How far the replica has got in exchanging messages.
#[derive(Clone, Copy)]
struct ExchangeProgress {
    build: Build,
    /// All messages of earlier times have been put in the outbox.
    sent_before: CommitTime,
    /// No message of an earlier time is still needed here.
    received_before: CommitTime,
}

/// The messages that were asked for have been released. If the sender's other replica says the same, the receiver needs
/// a newer checkpoint.
#[derive(Debug)]
pub(crate) struct TooOld;

/// The methods that the transport calls.
impl ExchangeEndpoint {
    /// Streams the messages for the shard `to` that are later than `after`, both queued and future ones. The stream
    /// ends if messages are released before it has read them.
    pub(crate) async fn outgoing(
        &self,
        to: usize,
        after: CommitTime,
    ) -> Result<impl Stream<Item = OutboxMessage> + use<>, TooOld> {
        self.progress(|_| true).await;
        let [ordinary, bulk] = [0, 1].map(|outbox| {
            let cursor = self.0.outboxes[outbox].lock().cursor(to, after)?;
            // Each stream marks its end, so that the other ends with it.
            Ok(self.read_outbox(outbox, cursor, to, after).map(Some).chain(stream::iter([None])))
        });
        let both = stream::select_with_strategy(ordinary?, bulk?, |(): &mut ()| PollNext::Left);
        Ok(both.scan((), |(), message| std::future::ready(message)))
    }

    /// Streams the messages of one outbox from a `cursor`, which was made for the shard `to` and the time `after`.
    fn read_outbox(
        &self,
        outbox: usize,
        cursor: OutboxCursor,
        to: usize,
        after: CommitTime,
    ) -> impl Stream<Item = OutboxMessage> + use<> {
        let batches = stream::unfold((self.0.clone(), cursor), move |(state, mut cursor)| async move {
            let unread = loop {
                let queued = state.queued[to].notified();
                let next = state.outboxes[outbox].lock().next(&mut cursor).ok()?;
                match next {
                    Some(unread) => break unread,
                    None => queued.await,
                }
            };
            let messages = match unread {
                UnreadMessages::Open(_) => unread.read(after),
                // If the disk has lost the messages, the stream ends, and the receiver gets them from the other
                // replica.
                UnreadMessages::Sealed { .. } => tokio::task::spawn_blocking(move || unread.read(after)).await.ok()?,
            };
            Some((stream::iter(messages), (state, cursor)))
        });
        batches.flatten()
    }

    /// Waits for the replica to open, and returns its build. Messages may pass only between shards of the same build.
    pub(crate) async fn build(&self) -> Build {
        self.progress(|_| true).await.build
    }

    /// Waits for the replica to open, and returns the time after which it needs the other shards' messages.
    pub(crate) async fn wanted_after(&self) -> CommitTime {
        CommitTime(self.progress(|_| true).await.received_before.0.saturating_sub(1))
    }

    /// Takes in a message from another shard. Duplicates, and messages that are no longer needed, do no harm.
    /// A bulk message waits here until the engine has room for it.
    pub(crate) async fn deliver(&self, message: OutboxMessage) {
        if let MessageKind::Heartbeat { punctual_views } = message.kind
            && let Some(latest) = self.0.heartbeats.lock().get_mut(message.from)
        {
            *latest = (message.time, punctual_views).max(*latest);
        }
        if self.0.recent.lock().is_repeated(&message) {
            return;
        }
        let needed_from = self.0.progress.borrow().map(|progress| progress.received_before).unwrap_or_default();
        let is_bulk = message.is_bulk();
        let Some(fragments) = self.0.reassembly.lock().join(message, needed_from) else { return };
        let is_large = fragments.len() > 1;
        let inbox = self.0.inbox.lock().clone();
        let bytes = MAX_WAITING_BULK_BYTES.min(fragments.iter().map(|fragment| fragment.len()).sum()) as u32;
        let permit = if is_bulk { self.0.bulk_permits.clone().acquire_many_owned(bytes).await.ok() } else { None };
        let open = move || {
            if let Some(message) = message::open(&fragments) {
                inbox.put_with_permit(message, permit);
            }
        };
        if is_large { drop(tokio::task::spawn_blocking(open)) } else { open() }
    }

    /// The time of the oldest checkpoint that this replica might restart from, or zero unless it is known to be of
    /// `build`.
    pub(crate) fn saved(&self, build: Build) -> CommitTime {
        let is_of_build = self.0.progress.borrow().is_some_and(|progress| progress.build == build);
        if is_of_build { *self.0.saved.lock() } else { CommitTime::default() }
    }

    /// Frees the messages for the shard `to` up to the time `through`, which none of its replicas will ask for again.
    pub(crate) fn release(&self, to: usize, through: CommitTime) {
        self.0.outboxes.iter().for_each(|outbox| outbox.lock().release(to, through));
    }
}

/// The methods that the replica calls.
impl ExchangeEndpoint {
    pub(crate) fn new(place: Place, memory: &Arc<MemoryBudget>) -> Self {
        let shards = place.sharding.shards();
        let pool = BufferPool::for_shard_exchange(memory);
        Self(Arc::new(EndpointState {
            place,
            outboxes: [(); 2].map(|()| Mutex::new(ExchangeOutbox::new(shards, &pool))),
            queued: std::iter::repeat_with(Notify::new).take(shards).collect(),
            inbox: Mutex::default(),
            bulk_permits: Arc::new(Semaphore::new(MAX_WAITING_BULK_BYTES)),
            reassembly: Mutex::default(),
            recent: Mutex::default(),
            heartbeats: Mutex::new(vec![Default::default(); shards]),
            saved: Mutex::default(),
            progress: watch::Sender::default(),
        }))
    }

    pub(crate) fn place(&self) -> Place {
        self.0.place
    }

    /// Restores the outbox that a checkpoint `kept`, and begins to accept messages of the time `first` and later.
    pub(crate) fn open(&self, build: Build, inbox: Inbox, kept: OutboxSnapshot, first: CommitTime) {
        let (bulk, ordinary) = kept.chunks.into_iter().partition(|chunk| chunk.is_bulk);
        for (outbox, chunks) in self.0.outboxes.iter().zip([ordinary, bulk]) {
            outbox.lock().restore(OutboxSnapshot { released: kept.released.clone(), chunks });
        }
        *self.0.inbox.lock() = inbox;
        *self.0.recent.lock() = RecentMessages::default();
        self.0.progress.send_replace(Some(ExchangeProgress {
            build,
            sent_before: CommitTime::default(),
            received_before: first,
        }));
    }

    /// Queues a message for the shard `to`. If there is no room, the engine fails, and the other replica carries on.
    pub(crate) fn send(&self, to: usize, message: &ExchangeMessage) {
        self.enqueue(to, message::write(message));
        // The two outboxes share their memory.
        if self.0.outboxes[0].lock().is_overdrawn() {
            escalate("the messages that other shards have yet to checkpoint fit neither in memory nor on disk");
        }
    }

    /// Reports this shard's progress to the owner shards, so that they can tell a slow view from an outage or an
    /// overload.
    pub(crate) fn send_heartbeats(&self, applied: CommitTime, punctual_views: usize) {
        let Place { sharding, shard } = self.0.place;
        let heartbeat = OutboxMessage::heartbeat(shard, applied, punctual_views);
        sharding
            .owners()
            .filter(|&owner| owner != shard)
            .for_each(|owner| self.enqueue(owner, vec![heartbeat.clone()]));
    }

    /// The latest time that the tables of every other shard are known to have reached.
    pub(crate) fn applied_elsewhere(&self) -> CommitTime {
        let heartbeats = self.0.heartbeats.lock();
        let others = heartbeats.iter().enumerate().filter(|&(shard, _)| shard != self.0.place.shard);
        others.map(|(_, &(time, _))| time).min().unwrap_or(CommitTime::END)
    }

    /// What the heartbeats say of the other shards. This shard's tables are complete at `now`.
    pub(crate) fn other_shards(&self, now: CommitTime) -> OtherShards {
        let Place { sharding, shard } = self.0.place;
        if !sharding.owners().contains(&shard) {
            return OtherShards::NONE;
        }
        // A shard that is merely between two heartbeats is not behind, and one that has missed two has no fresh views.
        let applied = self.applied_elsewhere().saturating_add(2 * HEARTBEAT_EVERY);
        let since = now.saturating_sub(3 * HEARTBEAT_EVERY);
        let heartbeats = self.0.heartbeats.lock();
        let fresh_views = heartbeats.iter().filter(|(time, _)| *time >= since).map(|(_, views)| views).sum();
        OtherShards { applied, fresh_views }
    }

    pub(crate) fn note_progress(&self, sent_before: CommitTime, received_before: CommitTime) {
        self.0.progress.send_modify(|progress| {
            *progress = progress.map(|it| ExchangeProgress {
                sent_before,
                received_before: received_before.max(it.received_before),
                ..it
            });
        });
    }

    pub(crate) fn note_saved(&self, time: CommitTime) {
        *self.0.saved.lock() = time;
    }

    /// The time before which all messages have been put in the outbox.
    pub(crate) fn sent_before(&self) -> CommitTime {
        self.0.progress.borrow().map(|progress| progress.sent_before).unwrap_or_default()
    }

    /// Waits until every message of `time` has been put in the outbox.
    pub(crate) async fn sent(&self, time: CommitTime) {
        if !self.0.place.is_whole() {
            self.progress(|progress| progress.sent_before > time).await;
        }
    }

    /// Takes a snapshot of the outbox for a checkpoint.
    pub(crate) fn kept(&self) -> OutboxSnapshot {
        // Ordinary messages are released first, so with both locks held their times of release hold for the bulk too.
        let [mut ordinary, mut bulk] = self.0.outboxes.each_ref().map(Mutex::lock);
        let mut kept = ordinary.kept();
        kept.chunks.extend(bulk.kept().chunks);
        kept
    }

    fn enqueue(&self, to: usize, messages: Vec<OutboxMessage>) {
        let is_bulk = messages.iter().any(OutboxMessage::is_bulk);
        self.0.outboxes[usize::from(is_bulk)].lock().extend(to, messages);
        self.0.queued[to].notify_waiters();
    }

    /// Waits until the replica is open and its progress satisfies `is_enough`.
    async fn progress(&self, is_enough: impl Fn(ExchangeProgress) -> bool) -> ExchangeProgress {
        let mut progress = self.0.progress.subscribe();
        let enough = progress.wait_for(|progress| progress.is_some_and(&is_enough)).await.ok().and_then(|it| *it);
        enough.expect("we hold the sender")
    }
}

#[cfg(test)]
mod tests;
