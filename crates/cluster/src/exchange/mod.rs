//! A replica's exchange messages to and from the other shards, independent of the transport.
//!
//! The transport must deliver each message for a shard to each of that shard's replicas at least once. It may come from
//! either replica of the sender, in any order. A replica that restarts asks again for all messages after its
//! checkpoint.
//!
//! Invariant: a message is kept until its receiver has released it, even across restarts, since checkpoints include the
//! outbox. So each shard takes its checkpoints independently, and no failure makes another shard roll back.

mod message;
mod outbox;

use std::sync::Arc;
use std::time::Duration;

use deltaflow_catalog::Build;
use deltaflow_dataflow::{ExchangeMessage, Inbox, MemoryBudget};
use deltaflow_ir::Place;
use deltaflow_log::flow_control::OtherShards;
use deltaflow_model::CommitTime;
use deltaflow_model::containment::escalate;
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

pub(crate) use self::message::OutboxMessage;
use self::message::{MessageKind, Reassembly};
pub(crate) use self::outbox::{ChunkMessages, OutboxChunk, OutboxSnapshot};
use self::outbox::{ExchangeOutbox, UnreadMessages};

/// How often a shard tells the owner shards how far it has got, in commit time.
pub(crate) const HEARTBEAT_EVERY: Duration = Duration::from_secs(1);

/// One replica's outbox and inbox for exchange with other shards. Clones refer to the same endpoint.
#[derive(Clone)]
pub(crate) struct ExchangeEndpoint(Arc<EndpointState>);

struct EndpointState {
    place: Place,
    outbox: Mutex<ExchangeOutbox>,
    /// For each destination shard, wakes the streams that wait for its next message.
    queued: Vec<Notify>,
    inbox: Mutex<Inbox>,
    reassembly: Mutex<Reassembly>,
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
        let cursor = self.0.outbox.lock().cursor(to, after)?;
        let batches = futures::stream::unfold((self.0.clone(), cursor), move |(state, mut cursor)| async move {
            let unread = loop {
                let queued = state.queued[to].notified();
                let next = state.outbox.lock().next(&mut cursor).ok()?;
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
            Some((futures::stream::iter(messages), (state, cursor)))
        });
        Ok(batches.flatten())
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
    pub(crate) fn deliver(&self, message: OutboxMessage) {
        if let MessageKind::Heartbeat { punctual_views } = message.kind
            && let Some(latest) = self.0.heartbeats.lock().get_mut(message.from)
        {
            *latest = (message.time, punctual_views).max(*latest);
        }
        let needed_from = self.0.progress.borrow().map(|progress| progress.received_before).unwrap_or_default();
        let Some(fragments) = self.0.reassembly.lock().join(message, needed_from) else { return };
        let is_large = fragments.len() > 1;
        let inbox = self.0.inbox.lock().clone();
        let open = move || message::open(&fragments).into_iter().for_each(|message| inbox.put(message));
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
        self.0.outbox.lock().release(to, through);
    }
}

/// The methods that the replica calls.
impl ExchangeEndpoint {
    pub(crate) fn new(place: Place, memory: &Arc<MemoryBudget>) -> Self {
        let shards = place.sharding.shards();
        Self(Arc::new(EndpointState {
            place,
            outbox: Mutex::new(ExchangeOutbox::new(shards, memory)),
            queued: std::iter::repeat_with(Notify::new).take(shards).collect(),
            inbox: Mutex::default(),
            reassembly: Mutex::default(),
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
        self.0.outbox.lock().restore(kept);
        *self.0.inbox.lock() = inbox;
        self.0.progress.send_replace(Some(ExchangeProgress {
            build,
            sent_before: CommitTime::default(),
            received_before: first,
        }));
    }

    /// Queues a message for the shard `to`. If there is no room, the engine fails, and the other replica carries on.
    pub(crate) fn send(&self, to: usize, message: &ExchangeMessage) {
        self.enqueue(to, message::write(message));
        if self.0.outbox.lock().is_overdrawn() {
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
        self.0.outbox.lock().kept()
    }

    fn enqueue(&self, to: usize, messages: Vec<OutboxMessage>) {
        self.0.outbox.lock().extend(to, messages);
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
