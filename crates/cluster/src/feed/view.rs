//! One view in a feed, which one or both replicas write and any number of clients read.
//!
//! Invariant: the complete time only moves forward, and the content at earlier times never changes. Writers may repeat
//! each other, so the first to deliver a time wins, and the others are checked against it.
//!
//! Invariant: a failed check of one view's rows stops that view in this feed, and nothing else.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltaflow_dataflow::Changes;
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, CommitTime, Diff, Error, Result, ViewId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::history::{Content, DeferredContent, History};
use super::update::Update;
use crate::threads::blocking_if;

/// How long an update's encodings are kept for other subscribers.
const ENCODINGS_KEPT: Duration = Duration::from_secs(1);
/// Content with a greater weight than this is summed on a blocking thread rather than on the async runtime.
const INLINE_WEIGHT: usize = 4096;

/// One view's content and recent changes, which can be read at any complete time of about the last minute.
pub struct ViewFeed {
    id: ViewId,
    state: Mutex<ViewFeedState>,
    /// A copy of the history's complete time that can be read without the lock. It is zero unless the view is live.
    complete: AtomicU64,
    moved: Notify,
}

enum ViewFeedState {
    /// The view has not yet delivered its first content.
    Backfilling,
    Live {
        history: History,
        /// The updates up to this time have had their cached encodings freed.
        released_through: CommitTime,
    },
    /// The view has stopped for this reason. A dropped view keeps its history, for readers that still hold it.
    Ended(Error, Option<History>),
}

/// What one feed sends another to bring a view up to date.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ViewDelta {
    /// The sender's whole history, for a receiver that has no content to apply changes to.
    Whole(History),
    /// Every change later than `after` and no later than `through`, and the content's checksum at `through`.
    Changes { after: CommitTime, through: CommitTime, updates: Vec<Arc<Update>>, checksum: u64 },
}

impl ViewFeed {
    pub(super) fn new(id: ViewId) -> Self {
        Self { id, state: Mutex::new(ViewFeedState::Backfilling), complete: AtomicU64::new(0), moved: Notify::new() }
    }

    /// The view's id in the catalog.
    pub fn id(&self) -> ViewId {
        self.id
    }

    /// The latest time at which the view is complete, or `None` if it is still backfilling or has ended.
    pub fn complete(&self) -> Option<CommitTime> {
        Some(self.complete.load(Ordering::Acquire)).filter(|&time| time != 0).map(CommitTime)
    }

    /// Waits until the view is complete at `time` or later, and says at which time. Fails if it is dropped or suspended.
    pub async fn reach(&self, time: CommitTime) -> Result<CommitTime> {
        loop {
            let moved = self.moved.notified();
            match self.complete() {
                Some(complete) if complete >= time => return Ok(complete),
                Some(_) => {}
                None => self.ending().map_or(Ok(()), Err)?,
            }
            moved.await;
        }
    }

    /// The content at the latest complete time, once that is `at_least` or later.
    pub async fn read(&self, at_least: CommitTime) -> Result<Content> {
        self.read_as_of(self.reach(at_least).await?).await
    }

    /// The content at `time`, once that is complete. Fails with [`Code::HistoryGone`] if it is too long ago.
    pub async fn read_as_of(&self, time: CommitTime) -> Result<Content> {
        let live = self.reach(time).await.and_then(|_| self.with_history(time, |history| history.deferred_read(time)));
        let deferred_read = live.or_else(|error| match &*self.state.lock() {
            ViewFeedState::Ended(_, Some(past)) if (past.outline.since..=past.outline.complete).contains(&time) => {
                Ok(past.deferred_read(time))
            }
            _ => Err(error),
        })?;
        let content = blocking_if(deferred_read.weight() > INLINE_WEIGHT, || contain(|| deferred_read.read())).await;
        content.map_err(|reason| self.fail(&reason))
    }

    /// The changes later than `after` and no later than `through`, which must be complete. Fails with
    /// [`Code::HistoryGone`] if `after` is too long ago.
    pub fn updates_between(&self, after: CommitTime, through: CommitTime) -> Result<Vec<Arc<Update>>> {
        self.with_history(after, |history| history.between(after, through).cloned().collect())
    }

    /// The reason why the view has ended and will advance no further, or `None` if it has not ended.
    pub fn ending(&self) -> Option<Error> {
        match &*self.state.lock() {
            ViewFeedState::Ended(reason, _) => Some(reason.clone()),
            _ => None,
        }
    }

    /// The reason why the view has failed in this feed, if it has. Unlike a suspension, this is not recorded in the
    /// log.
    pub(crate) fn failure(&self) -> Option<Error> {
        self.ending().filter(|ending| ending.code == Code::Damaged)
    }

    /// Whether the view holds any errors at its latest complete time, so that reads of it fail.
    pub fn is_broken(&self) -> bool {
        let errors = |history: &History| {
            let since_base = history.between(history.base.time(), history.outline.complete);
            since_base.map(|update| update.errors()).fold(history.base.errors(), Diff::saturating_add)
        };
        self.with_history(CommitTime(u64::MAX), errors).is_ok_and(|errors| errors > 0)
    }

    /// How many rows of the view changed each second, on average over the five seconds before its complete time.
    pub fn changes_per_second(&self) -> usize {
        const SECONDS: u64 = 5;
        let recent = |history: &History| {
            let through = history.outline.complete;
            let updates = history.between(through.saturating_sub(Duration::from_secs(SECONDS)), through);
            updates.map(|update| update.rows()).sum::<usize>().div_ceil(SECONDS as usize)
        };
        self.with_history(CommitTime(u64::MAX), recent).unwrap_or(0)
    }

    /// Whether the view has been running for long enough to have the whole minute of history that subscribers may ask for.
    pub fn has_full_history(&self) -> bool {
        self.with_history(CommitTime(u64::MAX), History::is_full).unwrap_or(false)
    }

    /// Whether this view and `other` have the same content at every time at which both can be read.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let Some((this, that)) = self.history().zip(other.history()) else { return true };
        let from = this.outline.since.max(that.outline.since);
        let through = this.outline.complete.min(that.outline.complete);
        let changes = this.between(from, through).chain(that.between(from, through)).map(|update| update.time());
        from > through || changes.chain([from]).all(|time| this.checksum_at(time) == that.checksum_at(time))
    }

    /// Calls `look` on the view's history, or fails if the view is not live or its history does not reach back to
    /// `from`.
    pub(super) fn with_history<T>(&self, from: CommitTime, look: impl FnOnce(&History) -> T) -> Result<T> {
        match &*self.state.lock() {
            ViewFeedState::Live { history, .. } if history.outline.since <= from => Ok(look(history)),
            ViewFeedState::Live { history, .. } => Err(history_gone(from, history.outline.since)),
            ViewFeedState::Backfilling => Err(Error::new(Code::Unavailable, "the view is still catching up")),
            ViewFeedState::Ended(reason, _) => Err(reason.clone()),
        }
    }

    /// The packed size of the view's content, as of the last time that its history was compacted.
    pub fn content_bytes(&self) -> usize {
        self.with_history(CommitTime(u64::MAX), |history| history.base.bytes()).unwrap_or(0)
    }

    pub(crate) fn history(&self) -> Option<History> {
        self.with_history(CommitTime(u64::MAX), History::clone).ok()
    }

    /// Sets the view's first content, as computed by its dataflow.
    pub(crate) fn begin(&self, time: CommitTime, content: &Changes) {
        self.stop_if_it_fails(|| {
            assert!(content.rows.diffs().iter().all(|&copies| copies > 0), "{:?} begins by losing a row", self.id);
            self.apply(ViewDelta::Whole(History::begin(time, content)));
        });
    }

    /// Appends the changes of the next tick from the view's dataflow. Ticks that a replay repeats are ignored.
    pub(crate) fn advance(&self, time: CommitTime, changes: &Changes) {
        let Some(after) = self.complete().filter(|&complete| complete < time) else { return };
        let Ok(mut checksum) = self.with_history(after, |history| history.checksum_at(after)) else { return };
        let mut updates = Vec::new();
        if !changes.rows.is_empty() || !changes.errors.is_empty() {
            let Some(update) = self.stop_if_it_fails(|| Update::new(time, changes, checksum)) else { return };
            checksum = update.checksum();
            updates.push(Arc::new(update));
        }
        self.apply(ViewDelta::Changes { after, through: time, updates, checksum });
    }

    /// The next delta for a feed in which this view is complete at `known`, or `None` if there is nothing new.
    pub(crate) fn delta(&self, known: Option<CommitTime>) -> Option<ViewDelta> {
        self.complete().filter(|&complete| Some(complete) > known)?;
        let tell = |history: &History| match known.filter(|&after| after >= history.outline.since) {
            None => ViewDelta::Whole(history.clone()),
            Some(after) => {
                let through = history.stride(after);
                let updates = history.between(after, through).cloned().collect();
                ViewDelta::Changes { after, through, updates, checksum: history.checksum_at(through) }
            }
        };
        self.with_history(CommitTime(u64::MAX), tell).ok()
    }

    /// Applies the part of `delta` that is new, and stops the view if the rest contradicts its history.
    pub(crate) fn apply(&self, delta: ViewDelta) {
        let mut state = self.state.lock();
        // The lock is held throughout, so that nobody sees a history that a failed check has left half extended.
        match contain(|| state.apply(delta)) {
            Ok(Ok(())) => {}
            Ok(Err(time)) => {
                tracing::error!(view = self.id.0, %time, "replicas disagree about a view's content; the view is stopped");
                *state = ViewFeedState::Ended(disagreement(time), None);
            }
            Err(reason) => *state = ViewFeedState::Ended(stopped(&reason), None),
        }
        self.announce(&state);
    }

    /// Does some `work` on the view's rows, and stops the view if that fails.
    fn stop_if_it_fails<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
        contain(work).map_err(|reason| self.fail(&reason)).ok()
    }

    /// Stops the view, unless it has ended already, and returns what its readers are told.
    pub(crate) fn fail(&self, reason: &str) -> Error {
        tracing::error!(view = self.id.0, "a view is stopped: {reason}");
        let mut state = self.state.lock();
        if !matches!(*state, ViewFeedState::Ended(..)) {
            *state = ViewFeedState::Ended(stopped(reason), None);
            self.announce(&state);
        }
        stopped(reason)
    }

    /// Ends the view and discards its history.
    pub(crate) fn end(&self, reason: Error) {
        let mut state = self.state.lock();
        *state = ViewFeedState::Ended(reason, None);
        self.announce(&state);
    }

    /// Ends a view that has been dropped. Its history stays readable, since it is still correct.
    pub(super) fn retire(&self, reason: Error) {
        let mut state = self.state.lock();
        let past = if let ViewFeedState::Live { history, .. } = &*state { Some(history.clone()) } else { None };
        *state = ViewFeedState::Ended(reason, past);
        self.announce(&state);
    }

    /// Moves the base forward, trims old history and frees cached encodings, none of which appending does.
    pub(super) fn compact(&self) {
        self.stop_if_it_fails(|| self.rebase_and_trim());
    }

    fn rebase_and_trim(&self) {
        // The new base is computed without the lock, since that takes time in proportion to the view's size.
        let wanted =
            |history: &History| history.wants_rebase().then(|| history.deferred_read(history.outline.complete));
        let deferred_read = self.with_history(CommitTime(u64::MAX), wanted).ok().flatten();
        let base = deferred_read.map(DeferredContent::read).map(Content::pack);

        let ViewFeedState::Live { history, released_through } = &mut *self.state.lock() else { return };
        base.into_iter().for_each(|base| history.rebase(base));
        history.trim();
        let stale = history.outline.complete.saturating_sub(ENCODINGS_KEPT);
        history.between(*released_through, stale).for_each(|update| update.release_encodings());
        *released_through = stale;
    }

    /// Publishes the complete time of `state`, and wakes the readers that wait for it.
    fn announce(&self, state: &ViewFeedState) {
        let complete = if let ViewFeedState::Live { history, .. } = state { history.outline.complete.0 } else { 0 };
        self.complete.store(complete, Ordering::Release);
        self.moved.notify_waiters();
    }
}

impl ViewFeedState {
    /// Applies the part of `delta` that is new. Fails with a time at which the rest contradicts the history.
    fn apply(&mut self, delta: ViewDelta) -> Result<(), CommitTime> {
        match (&mut *self, delta) {
            (Self::Ended(..), _) | (Self::Backfilling, ViewDelta::Changes { .. }) => Ok(()),
            (Self::Live { history, .. }, ViewDelta::Changes { after, through, updates, checksum }) => {
                assert!(after <= history.outline.complete, "a view delta skips the changes up to {after}");
                join(history, updates, through, checksum)
            }
            (Self::Live { history, .. }, ViewDelta::Whole(other))
                if other.outline.since <= history.outline.complete =>
            {
                let through = other.outline.complete;
                let checksum = other.checksum_at(through);
                join(history, other.updates.into(), through, checksum)
            }
            (_, ViewDelta::Whole(history)) => {
                *self = Self::Live { history, released_through: CommitTime(0) };
                Ok(())
            }
        }
    }
}

impl ViewDelta {
    /// The approximate size of the delta on the wire.
    pub(super) fn bytes(&self) -> usize {
        match self {
            Self::Whole(history) => history.updates.iter().chain([&history.base]).map(|update| update.bytes()).sum(),
            Self::Changes { updates, .. } => updates.iter().map(|update| update.bytes()).sum(),
        }
    }

    pub(crate) fn through(&self) -> CommitTime {
        match self {
            Self::Whole(history) => history.outline.complete,
            Self::Changes { through, .. } => *through,
        }
    }
}

/// Extends `history` to `through`, where the sender's content has this `checksum`. Fails with a time at which the
/// sender's checksum differs from the history's.
///
/// For example, if the history is complete at 20 and the sender covers 10 to 30, then the checksums are compared at 20,
/// and only the updates after 20 are appended.
fn join(
    history: &mut History,
    mut updates: Vec<Arc<Update>>,
    through: CommitTime,
    checksum: u64,
) -> Result<(), CommitTime> {
    let complete = history.outline.complete;
    // The sender is not ahead, so there is only its checksum to compare, if the history still reaches back that far.
    if through <= complete {
        let agrees = through < history.outline.since || history.checksum_at(through) == checksum;
        return if agrees { Ok(()) } else { Err(through) };
    }
    // The sender is ahead. Its first new update must start from the content that this history ends with.
    updates.retain(|update| update.time() > complete);
    if updates.first().map_or(checksum, |first| first.checksum_before()) != history.checksum_at(complete) {
        return Err(complete);
    }
    history.extend(updates, through);
    Ok(())
}

fn history_gone(wanted: CommitTime, since: CommitTime) -> Error {
    Error::new(Code::HistoryGone, format!("time {wanted} is too long ago: the view's history begins at {since}"))
        .with_hint("Start again from the view's present content.")
}

const HOW_TO_RESTART: &str = "To have it computed again, run ALTER MATERIALIZED VIEW ... SUSPEND, and then RESUME.";

fn stopped(reason: &str) -> Error {
    Error::new(Code::Damaged, format!("the view was stopped: {reason}")).with_hint(HOW_TO_RESTART)
}

fn disagreement(time: CommitTime) -> Error {
    Error::new(Code::Damaged, format!("the view was stopped, because its replicas disagree about it at time {time}"))
        .with_detail("One of the two has computed a wrong answer, and there is no telling which.")
        .with_hint(format!("{HOW_TO_RESTART} Please report this: it means a bug, or faulty hardware."))
}
