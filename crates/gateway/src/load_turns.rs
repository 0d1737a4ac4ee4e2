//! Has a batch of `deltaflow load` wait for the one before it, so that it can be sent and decoded meanwhile.
//!
//! Invariant: a batch that follows a note is submitted only once this gateway has seen all the rows of the producer's previous
//! batch applied with that note. Its sender would then have sent just this batch anyway. In any doubt it is refused.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_model::{Code, Error, Result};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

/// The longest that a batch holds its room for input while it waits. The one before it may be in need of that room.
const MAX_WAIT: Duration = Duration::from_secs(5);

/// A producer, and one of its sequences.
type BatchIdentity = (String, i64);
/// The hash of a batch's note, once all its rows have been applied. It closes when the batch has been answered.
type AppliedNote = watch::Receiver<Option<u64>>;

/// The batches with notes that this gateway has yet to answer.
#[derive(Clone, Default)]
pub(crate) struct LoadTurns(Arc<Mutex<HashMap<BatchIdentity, AppliedNote>>>);

/// One batch's place among them.
pub(crate) struct LoadTurn {
    turns: LoadTurns,
    identity: BatchIdentity,
    note_hash: u64,
    applied: watch::Sender<Option<u64>>,
    /// The hash of the note that the batch follows, if it has been sent early.
    follows: Option<u64>,
    previous: Option<AppliedNote>,
}

impl LoadTurns {
    /// Lists a batch that has this `note`, until the turn is dropped.
    pub(crate) fn enter(&self, identity: BatchIdentity, note: &str, follows: Option<u64>) -> LoadTurn {
        let (applied, receiver) = watch::channel(None);
        self.0.lock().insert(identity.clone(), receiver);
        let previous = self.before(&identity);
        LoadTurn { turns: self.clone(), identity, note_hash: xxh3_64(note.as_bytes()), applied, follows, previous }
    }

    fn before(&self, (producer, sequence): &BatchIdentity) -> Option<AppliedNote> {
        self.0.lock().get(&(producer.clone(), sequence.checked_sub(1)?)).cloned()
    }
}

impl LoadTurn {
    /// Waits until the batch may be submitted.
    pub(crate) async fn wait(&self) -> Result<()> {
        let Some(follows) = self.follows else { return Ok(()) };
        // Two batches that are sent together may arrive in either order.
        if let Some(mut previous) = self.previous.clone().or_else(|| self.turns.before(&self.identity))
            && let Ok(Ok(_)) = timeout(MAX_WAIT, previous.wait_for(|&applied| applied == Some(follows))).await
        {
            return Ok(());
        }
        let message = "the batch was not applied, since the one that it follows is not known to have been";
        Err(Error::new(Code::Unavailable, message).with_hint("Send it again once that one has been answered."))
    }

    /// Records that all the batch's rows have been applied.
    pub(crate) fn note_applied(&self) {
        self.applied.send_replace(Some(self.note_hash));
    }
}

impl Drop for LoadTurn {
    fn drop(&mut self) {
        let mut turns = self.turns.0.lock();
        // A resend may have taken the place.
        if turns.get(&self.identity).is_some_and(|listed| listed.same_channel(&self.applied.subscribe())) {
            turns.remove(&self.identity);
        }
    }
}

#[tokio::test]
async fn a_batch_goes_only_after_the_very_one_that_it_follows_has_been_applied() {
    use futures::FutureExt;

    let turns = LoadTurns::default();
    for (note, is_applied, may_go) in [("ours", true, true), ("ours", false, false), ("another run's", true, false)] {
        let second = turns.enter(("load".into(), 2), "next", Some(xxh3_64(b"ours")));
        let first = turns.enter(("load".into(), 1), note, None);
        let mut waiting = std::pin::pin!(second.wait());
        assert!(waiting.as_mut().now_or_never().is_none());
        if is_applied {
            first.note_applied();
        }
        drop(first);
        assert_eq!(waiting.await.is_ok(), may_go);
    }
    assert!(turns.0.lock().is_empty());
}
