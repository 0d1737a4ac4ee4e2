//! A shard's letters to and from the other shards of its cut, whatever carries them.
//!
//! The carrier owes little: each letter for a shard must reach each of its twins at least once, from either twin of the
//! sender, in any order. A shard that restarts asks again for all that is later than its checkpoint.
//!
//! Invariant: a letter is kept until its reader has released it, through restarts too, since checkpoints hold those
//! that are kept. So each shard takes its checkpoints when it likes, and no failure makes another shard go back.

mod message;
mod outbox;

use std::sync::Arc;

use deltaflow_catalog::Build;
use deltaflow_dataflow::{ExchangeMessage, Inbox};
use deltaflow_ir::Place;
use deltaflow_model::CommitTime;
use futures::Stream;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

pub(crate) use self::message::OutboxMessage;
use self::message::{MessageKind, Reassembly};
use self::outbox::ExchangeOutbox;
pub(crate) use self::outbox::{OutboxChunk, OutboxSnapshot};

/// Clones share it.
#[derive(Clone)]
pub(crate) struct ExchangeEndpoint(Arc<EndpointState>);

struct EndpointState {
    place: Place,
    outbox: Mutex<ExchangeOutbox>,
    /// By the shard that a new letter is for.
    queued: Vec<Notify>,
    inbox: Mutex<Inbox>,
    reassembly: Mutex<Reassembly>,
    /// The latest from each shard: its time, and how many punctual views it has.
    heartbeats: Mutex<Vec<(CommitTime, usize)>>,
    saved: Mutex<CommitTime>,
    /// `None` until the shard knows where it starts.
    progress: watch::Sender<Option<ExchangeProgress>>,
}

/// No letter of an earlier time has yet to be written, or is still needed here.
#[derive(Clone, Copy)]
struct ExchangeProgress {
    build: Build,
    sent_before: CommitTime,
    received_before: CommitTime,
}

/// The letters that were asked for have been released. If the sender's twin says the same, the asker needs a newer
/// checkpoint.
#[derive(Debug)]
pub(crate) struct TooOld;

/// For the carrier.
impl ExchangeEndpoint {
    /// The letters for the shard `to` that are later than `after`, old and new. It ends if it falls behind their release.
    pub(crate) async fn outgoing(
        &self,
        to: usize,
        after: CommitTime,
    ) -> Result<impl Stream<Item = OutboxMessage> + use<>, TooOld> {
        self.progress(|_| true).await;
        let cursor = self.0.outbox.lock().cursor(to, after)?;
        Ok(futures::stream::unfold((self.0.clone(), cursor), move |(state, mut cursor)| async move {
            let message = loop {
                let queued = state.queued[to].notified();
                let next = state.outbox.lock().next(&mut cursor).ok()?;
                match next {
                    Some(message) => break message,
                    None => queued.await,
                }
            };
            Some((message, (state, cursor)))
        }))
    }

    /// Letters may pass only between shards of the same build.
    pub(crate) async fn build(&self) -> Build {
        self.progress(|_| true).await.build
    }

    /// What to ask the other shards for, once this one is ready to take letters.
    pub(crate) async fn wanted_after(&self) -> CommitTime {
        CommitTime(self.progress(|_| true).await.received_before.0.saturating_sub(1))
    }

    pub(crate) fn deliver(&self, message: OutboxMessage) {
        if let MessageKind::Heartbeat { punctual_views } = message.kind
            && let Some(latest) = self.0.heartbeats.lock().get_mut(message.from)
        {
            *latest = (message.time, punctual_views).max(*latest);
        }
        let needed_from = self.0.progress.borrow().map(|progress| progress.received_before).unwrap_or_default();
        let Some(fragments) = self.0.reassembly.lock().join(message, needed_from) else { return };
        let (is_large, inbox) = (fragments.len() > 1, self.0.inbox.lock().clone());
        let open = move || message::open(&fragments).into_iter().for_each(|parcel| inbox.put(parcel));
        if is_large { drop(tokio::task::spawn_blocking(open)) } else { open() }
    }

    /// The time of the oldest checkpoint that this twin might go back to. Zero unless it is known to be of `build`.
    pub(crate) fn saved(&self, build: Build) -> CommitTime {
        let is_of_build = self.0.progress.borrow().is_some_and(|progress| progress.build == build);
        if is_of_build { *self.0.saved.lock() } else { CommitTime::default() }
    }

    /// No twin of the shard `to` will ask again for what is `through` this time or earlier.
    pub(crate) fn release(&self, to: usize, through: CommitTime) {
        self.0.outbox.lock().release(to, through);
    }
}

/// For the shard.
impl ExchangeEndpoint {
    pub(crate) fn new(place: Place) -> Self {
        let shards = place.sharding.shards();
        let (outbox, heartbeats) = (ExchangeOutbox::new(shards).into(), vec![Default::default(); shards].into());
        let (inbox, reassembly, saved, progress) = Default::default();
        let queued = std::iter::repeat_with(Notify::new).take(shards).collect();
        Self(Arc::new(EndpointState { place, outbox, queued, inbox, reassembly, heartbeats, saved, progress }))
    }

    pub(crate) fn place(&self) -> Place {
        self.0.place
    }

    /// Begins to send what a checkpoint `kept`, and to take letters of the time `first` and later.
    pub(crate) fn open(&self, build: Build, inbox: Inbox, kept: OutboxSnapshot, first: CommitTime) {
        self.0.outbox.lock().restore(kept);
        *self.0.inbox.lock() = inbox;
        self.0.progress.send_replace(Some(ExchangeProgress {
            build,
            sent_before: CommitTime::default(),
            received_before: first,
        }));
    }

    pub(crate) fn send(&self, to: usize, parcel: &ExchangeMessage) {
        self.enqueue(to, message::write(parcel));
    }

    /// Tells the fronts how this shard is doing, so that they can tell a slow view from an outage or an overload.
    pub(crate) fn send_heartbeats(&self, applied: CommitTime, punctual_views: usize) {
        let Place { sharding, shard } = self.0.place;
        let heartbeat = OutboxMessage::heartbeat(shard, applied, punctual_views);
        sharding
            .owners()
            .filter(|&owner| owner != shard)
            .for_each(|owner| self.enqueue(owner, vec![heartbeat.clone()]));
    }

    /// A time that the tables of every other shard have got to.
    pub(crate) fn applied_elsewhere(&self) -> CommitTime {
        let heartbeats = self.0.heartbeats.lock();
        let others = heartbeats.iter().enumerate().filter(|&(shard, _)| shard != self.0.place.shard);
        others.map(|(_, &(time, _))| time).min().unwrap_or(CommitTime::END)
    }

    /// How many views other fronts have said, `since` some time, to be keeping up.
    pub(crate) fn punctual_views_elsewhere(&self, since: CommitTime) -> usize {
        self.0.heartbeats.lock().iter().filter(|(time, _)| *time >= since).map(|(_, views)| views).sum()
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

    /// No letter of an earlier time has yet to be written.
    pub(crate) fn sent_before(&self) -> CommitTime {
        self.0.progress.borrow().map(|progress| progress.sent_before).unwrap_or_default()
    }

    /// Waits until every letter of `time` has been written.
    pub(crate) async fn sent(&self, time: CommitTime) {
        if !self.0.place.is_whole() {
            self.progress(|progress| progress.sent_before > time).await;
        }
    }

    /// For a checkpoint.
    pub(crate) fn kept(&self) -> OutboxSnapshot {
        self.0.outbox.lock().kept()
    }

    fn enqueue(&self, to: usize, messages: Vec<OutboxMessage>) {
        self.0.outbox.lock().extend(to, messages);
        self.0.queued[to].notify_waiters();
    }

    async fn progress(&self, is_enough: impl Fn(ExchangeProgress) -> bool) -> ExchangeProgress {
        let mut progress = self.0.progress.subscribe();
        let enough = progress.wait_for(|progress| progress.is_some_and(&is_enough)).await.ok().and_then(|it| *it);
        enough.expect("we hold the sender")
    }
}

#[cfg(test)]
mod tests;
