//! A shard's letters to and from the other shards of its cut, whatever carries them.
//!
//! The carrier owes little: each letter for a shard must reach each of its twins at least once, from either twin of the
//! sender, in any order. A shard that restarts asks again for all that is later than its checkpoint.
//!
//! Invariant: a letter is kept until its reader has released it, through restarts too, since checkpoints hold those
//! that are kept. So each shard takes its checkpoints when it likes, and no failure makes another shard go back.

mod letter;
mod outbox;

use std::sync::Arc;

use deltaflow_dataflow::{Inbox, Parcel};
use deltaflow_model::CommitTime;
use deltaflow_plan::{Build, Place};
use futures::Stream;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

pub(crate) use self::letter::Letter;
use self::letter::{Kind, Torn};
use self::outbox::Outbox;
pub(crate) use self::outbox::{Kept, Sack};

/// Clones share it.
#[derive(Clone)]
pub(crate) struct Post(Arc<Office>);

struct Office {
    place: Place,
    outbox: Mutex<Outbox>,
    /// By the shard that a new letter is for.
    posted: Vec<Notify>,
    inbox: Mutex<Inbox>,
    torn: Mutex<Torn>,
    /// The latest from each shard: its time, and how many punctual views it has.
    greetings: Mutex<Vec<(CommitTime, usize)>>,
    saved: Mutex<CommitTime>,
    /// `None` until the shard knows where it starts.
    crossed: watch::Sender<Option<Crossed>>,
}

/// No letter of an earlier time has yet to be written, or is still needed here.
#[derive(Clone, Copy)]
struct Crossed {
    build: Build,
    sent_before: CommitTime,
    received_before: CommitTime,
}

/// The letters that were asked for have been released. If the sender's twin says the same, the asker needs a newer
/// checkpoint.
#[derive(Debug)]
pub(crate) struct TooOld;

/// For the carrier.
impl Post {
    /// The letters for the shard `to` that are later than `after`, old and new. It ends if it falls behind their release.
    pub(crate) async fn outgoing(
        &self,
        to: usize,
        after: CommitTime,
    ) -> Result<impl Stream<Item = Letter> + use<>, TooOld> {
        self.crossed(|_| true).await;
        let cursor = self.0.outbox.lock().cursor(to, after)?;
        Ok(futures::stream::unfold((self.0.clone(), cursor), move |(office, mut cursor)| async move {
            let letter = loop {
                let posted = office.posted[to].notified();
                let next = office.outbox.lock().next(&mut cursor).ok()?;
                match next {
                    Some(letter) => break letter,
                    None => posted.await,
                }
            };
            Some((letter, (office, cursor)))
        }))
    }

    /// Letters may pass only between shards of the same build.
    pub(crate) async fn build(&self) -> Build {
        self.crossed(|_| true).await.build
    }

    /// What to ask the other shards for, once this one is ready to take letters.
    pub(crate) async fn wanted_after(&self) -> CommitTime {
        CommitTime(self.crossed(|_| true).await.received_before.0.saturating_sub(1))
    }

    pub(crate) fn deliver(&self, letter: Letter) {
        if let Kind::Greeting { punctual_views } = letter.kind
            && let Some(latest) = self.0.greetings.lock().get_mut(letter.from)
        {
            *latest = (letter.time, punctual_views).max(*latest);
        }
        let needed_from = self.0.crossed.borrow().map(|crossed| crossed.received_before).unwrap_or_default();
        let Some(pages) = self.0.torn.lock().join(letter, needed_from) else { return };
        let (is_large, inbox) = (pages.len() > 1, self.0.inbox.lock().clone());
        let open = move || letter::open(&pages).into_iter().for_each(|parcel| inbox.put(parcel));
        if is_large { drop(tokio::task::spawn_blocking(open)) } else { open() }
    }

    /// The time of the oldest checkpoint that this twin might go back to. Zero unless it is known to be of `build`.
    pub(crate) fn saved(&self, build: Build) -> CommitTime {
        let is_of_build = self.0.crossed.borrow().is_some_and(|crossed| crossed.build == build);
        if is_of_build { *self.0.saved.lock() } else { CommitTime::default() }
    }

    /// No twin of the shard `to` will ask again for what is `through` this time or earlier.
    pub(crate) fn release(&self, to: usize, through: CommitTime) {
        self.0.outbox.lock().release(to, through);
    }
}

/// For the shard.
impl Post {
    pub(crate) fn new(place: Place) -> Self {
        let shards = place.sharding.shards();
        let (outbox, greetings) = (Outbox::new(shards).into(), vec![Default::default(); shards].into());
        let (inbox, torn, saved, crossed) = Default::default();
        let posted = std::iter::repeat_with(Notify::new).take(shards).collect();
        Self(Arc::new(Office { place, outbox, posted, inbox, torn, greetings, saved, crossed }))
    }

    pub(crate) fn place(&self) -> Place {
        self.0.place
    }

    /// Begins to send what a checkpoint `kept`, and to take letters of the time `first` and later.
    pub(crate) fn open(&self, build: Build, inbox: Inbox, kept: Kept, first: CommitTime) {
        self.0.outbox.lock().restore(kept);
        *self.0.inbox.lock() = inbox;
        self.0.crossed.send_replace(Some(Crossed {
            build,
            sent_before: CommitTime::default(),
            received_before: first,
        }));
    }

    pub(crate) fn send(&self, to: usize, parcel: &Parcel) {
        self.post(to, letter::write(parcel));
    }

    /// Tells the fronts how this shard is doing, so that they can tell a slow view from an outage or an overload.
    pub(crate) fn greet_fronts(&self, applied: CommitTime, punctual_views: usize) {
        let Place { sharding, shard } = self.0.place;
        let greeting = Letter::greeting(shard, applied, punctual_views);
        sharding.owners().filter(|&front| front != shard).for_each(|front| self.post(front, vec![greeting.clone()]));
    }

    /// A time that the tables of every other shard have got to.
    pub(crate) fn applied_elsewhere(&self) -> CommitTime {
        let greetings = self.0.greetings.lock();
        let others = greetings.iter().enumerate().filter(|&(shard, _)| shard != self.0.place.shard);
        others.map(|(_, &(time, _))| time).min().unwrap_or(CommitTime::END)
    }

    /// How many views other fronts have said, `since` some time, to be keeping up.
    pub(crate) fn punctual_views_elsewhere(&self, since: CommitTime) -> usize {
        self.0.greetings.lock().iter().filter(|(time, _)| *time >= since).map(|(_, views)| views).sum()
    }

    pub(crate) fn note_crossed(&self, sent_before: CommitTime, received_before: CommitTime) {
        self.0.crossed.send_modify(|crossed| {
            *crossed = crossed.map(|it| Crossed {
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
        self.0.crossed.borrow().map(|crossed| crossed.sent_before).unwrap_or_default()
    }

    /// Waits until every letter of `time` has been written.
    pub(crate) async fn sent(&self, time: CommitTime) {
        if !self.0.place.is_whole() {
            self.crossed(|crossed| crossed.sent_before > time).await;
        }
    }

    /// For a checkpoint.
    pub(crate) fn kept(&self) -> Kept {
        self.0.outbox.lock().kept()
    }

    fn post(&self, to: usize, letters: Vec<Letter>) {
        self.0.outbox.lock().extend(to, letters);
        self.0.posted[to].notify_waiters();
    }

    async fn crossed(&self, is_enough: impl Fn(Crossed) -> bool) -> Crossed {
        let mut crossed = self.0.crossed.subscribe();
        let enough = crossed.wait_for(|crossed| crossed.is_some_and(&is_enough)).await.ok().and_then(|it| *it);
        enough.expect("we hold the sender")
    }
}

#[cfg(test)]
mod tests;
