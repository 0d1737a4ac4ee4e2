//! One view in a feed, which one or both replicas write and any number of clients read.
//!
//! Invariant: the complete time only moves forward, and the content at earlier times never changes. Writers may repeat
//! each other, so the first to deliver a time wins, and the others are checked against it.
//!
//! Invariant: a failed check of one view's rows stops that view in this feed, and nothing else.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use deltaflow_dataflow::{ChangeSet, RowStore, SortedRun};
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, CommitTime, Diff, Error, Result, ViewId};
use itertools::Either;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::bundle::UpdateBundle;
use super::content::{Content, DeferredContent};
use super::history::{History, Outline};
use super::pin::HistoryPins;
use super::update::Update;
use crate::reading::unreadable;
use crate::threads::blocking_if;

/// How long an update's encodings are kept for other subscribers.
const ENCODINGS_KEPT: Duration = Duration::from_secs(1);
/// Content with a greater weight than this is summed on a blocking thread rather than on the async runtime.
const INLINE_WEIGHT: usize = 4096;
/// A row takes about this many bytes once it is unpacked, unless it is wide.
const TYPICAL_ROW_BYTES: usize = 64;

/// One view's content and recent changes, which can be read at any complete time of about the last minute.
pub struct ViewFeed {
    id: ViewId,
    state: Mutex<ViewFeedState>,
    /// A copy of the history's complete time that can be read without the lock. It is zero unless the view is live.
    complete: AtomicU64,
    /// The time of the last purge that has retracted rows of the view's tables, and the last time at which the base was
    /// merged into one run. A base keeps the rows that later runs retract, so it is merged again until that is no earlier.
    erasure: Mutex<(CommitTime, CommitTime)>,
    moved: Notify,
    pub(super) store: RowStore,
    pub(super) pins: Mutex<HistoryPins>,
    spillable: Mutex<SpillableUpdates>,
}

/// The updates that could be spilled, among those that have been looked at. Few of a minute's updates are large enough.
#[derive(Default)]
struct SpillableUpdates {
    seen_through: CommitTime,
    /// The time and the size of each, in order.
    sizes: Vec<(CommitTime, usize)>,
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
    pub(super) fn new(id: ViewId, store: RowStore) -> Self {
        Self {
            id,
            state: Mutex::new(ViewFeedState::Backfilling),
            complete: AtomicU64::new(0),
            erasure: Mutex::default(),
            moved: Notify::new(),
            store,
            pins: Mutex::default(),
            spillable: Mutex::default(),
        }
    }

    /// The view's id in the catalog.
    pub fn id(&self) -> ViewId {
        self.id
    }

    /// The latest time at which the view is complete, or `None` if it is still backfilling or has ended.
    pub fn complete(&self) -> Option<CommitTime> {
        Some(self.complete.load(Ordering::Acquire)).filter(|&time| time != 0).map(CommitTime)
    }

    /// Whether the view has yet to deliver its first content.
    pub(crate) fn is_backfilling(&self) -> bool {
        matches!(*self.state.lock(), ViewFeedState::Backfilling)
    }

    /// The earliest time at which the view can be read now. Fails if it is backfilling or has ended.
    pub fn readable_from(&self) -> Result<CommitTime> {
        self.with_history(CommitTime(u64::MAX), |history| history.outline.since)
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
        let store = self.store.clone();
        let is_heavy = deferred_read.weight() > INLINE_WEIGHT;
        let content = blocking_if(is_heavy, move || contain(|| deferred_read.read(&store))).await;
        // That there is no room for one more reader is no fault of the view's.
        content.map_err(|reason| if reason == RowStore::NO_ROOM { unreadable(reason) } else { self.fail(&reason) })
    }

    /// Whether the view has changed after `from` and by `through`. Fails with [`Code::HistoryGone`] if that is too long ago.
    pub async fn has_changed(&self, from: CommitTime, through: CommitTime) -> Result<bool> {
        self.reach(through).await?;
        self.with_history(from, |history| history.between(from, through).next().is_some())
    }

    /// About the most memory that one reader of the view's content holds at a time.
    pub fn reading_bytes(&self) -> usize {
        let estimate = |history: &History| {
            // Beyond this size, a reader sorts the latest changes into runs, which the store counts.
            let latest_bytes = history.since_base().map(|update| update.reading_bytes()).sum::<usize>();
            history.base.reading_bytes() + latest_bytes.min(self.store.small_bytes())
        };
        self.with_history(CommitTime(u64::MAX), estimate).unwrap_or(0)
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
        self.ending().filter(|ending| ending.code == Code::Damaged || is_of_the_disk(ending))
    }

    /// Whether the view has failed in this feed because the disk would not take its rows, or give them back.
    pub(super) fn is_lost_by_disk(&self) -> bool {
        self.failure().is_some_and(|failure| is_of_the_disk(&failure))
    }

    /// Whether the view has failed in this feed because its replicas disagree about its content.
    pub(super) fn is_disputed(&self) -> bool {
        self.failure().is_some_and(|failure| failure.detail.as_deref() == Some(ONE_IS_WRONG))
    }

    /// Whether the view holds any errors at its latest complete time, so that reads of it fail.
    pub fn is_broken(&self) -> bool {
        let errors = |history: &History| {
            history.since_base().map(|update| update.errors()).fold(history.base.errors(), Diff::saturating_add)
        };
        self.with_history(CommitTime(u64::MAX), errors).is_ok_and(|errors| errors > 0)
    }

    /// How many rows the view [skips](Error::skipped_row) at `time`, or at the nearest time that it has.
    pub fn skipped_rows(&self, time: CommitTime) -> Diff {
        let read =
            |history: &History| history.deferred_read(time.clamp(history.outline.since, history.outline.complete));
        self.with_any_history(read).map_or(0, |content| content.skipped())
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

    /// The times at which both this view and `other` can be read, and whether the two have the same content at all of
    /// them. Returns `None` if there is no such time.
    pub fn compare_with(&self, other: &Self) -> Option<(RangeInclusive<CommitTime>, bool)> {
        let (this, that) = self.history().zip(other.history())?;
        let from = this.outline.since.max(that.outline.since);
        let through = this.outline.complete.min(that.outline.complete);
        if from > through {
            return None;
        }
        let changes = this.between(from, through).chain(that.between(from, through)).map(|update| update.time());
        Some((from..=through, changes.chain([from]).all(|time| this.checksum_at(time) == that.checksum_at(time))))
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

    /// Calls `look` on the view's history, whether the view is live or has been dropped.
    pub(super) fn with_any_history<T>(&self, look: impl FnOnce(&History) -> T) -> Option<T> {
        match &*self.state.lock() {
            ViewFeedState::Live { history, .. } | ViewFeedState::Ended(_, Some(history)) => Some(look(history)),
            _ => None,
        }
    }

    /// About the room that the view's content and changes take, in memory and on disk. It is `None` if there are none, or if
    /// memory has been so short that they are bundled, and would take more for each reader.
    pub fn history_bytes(&self) -> Option<usize> {
        let bytes = |history: &History| history.base_and_updates().map(|it| it.bytes() + size_of::<Update>()).sum();
        self.with_any_history(|history| history.bundles.is_empty().then(|| bytes(history)))?
    }

    pub(crate) fn history(&self) -> Option<History> {
        self.with_history(CommitTime(u64::MAX), History::clone).ok()
    }

    /// Sets the view's first content, as computed by its dataflow.
    pub(crate) fn begin(&self, time: CommitTime, content: ChangeSet) {
        self.stop_if_it_fails(|| {
            let content = ChangeSet { rows: content.rows.into_content(), ..content };
            self.apply(ViewDelta::Whole(History::begin(time, &content)));
        });
    }

    /// Appends the changes of the next tick from the view's dataflow. Ticks that a replay repeats are ignored.
    pub(crate) fn advance(&self, time: CommitTime, changes: &ChangeSet) {
        let Some(after) = self.complete().filter(|&complete| complete < time) else { return };
        let Ok(mut checksum) = self.with_history(CommitTime(u64::MAX), |history| history.checksum_at(after)) else {
            return;
        };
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
            None => ViewDelta::Whole(history.unbundled()),
            Some(after) => {
                let through = history.stride(after);
                let updates = history.between(after, through).collect();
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
    pub(super) fn stop_if_it_fails<T>(&self, work: impl FnOnce() -> T) -> Option<T> {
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
        let past = match &mut *state {
            ViewFeedState::Backfilling => None,
            ViewFeedState::Live { history, .. } => Some(history.clone()),
            // Resuming a view retires its old id, whose subscribers may not have seen the suspension yet.
            ViewFeedState::Ended(ending, _) if ending.code == Code::ViewSuspended => return,
            // Each pool's feed retires the view.
            ViewFeedState::Ended(_, past) => past.take(),
        };
        *state = ViewFeedState::Ended(reason, past);
        self.announce(&state);
    }

    /// Has the base lose the rows that a purge has retracted at `time`.
    pub(crate) fn note_purge(&self, time: CommitTime) {
        let (purged_at, _) = &mut *self.erasure.lock();
        *purged_at = time.max(*purged_at);
    }

    /// Whether a base at this `time` would be the first to lack some purged rows, and there is room to merge the `old` one.
    fn would_erase(&self, old: &Update, time: CommitTime) -> bool {
        let (purged_at, merged_at) = *self.erasure.lock();
        let has_room =
            |space: deltaflow_model::DiskSpace| space.free_bytes > 4 * old.bytes() as u64 + space.reserve_bytes();
        merged_at < purged_at && purged_at <= time && self.store.memory().disk_space().is_none_or(has_room)
    }

    /// What would make up a new base, if it is time for one.
    pub(super) fn due_rebase(&self) -> Option<DeferredContent> {
        let max_weight = self.store.small_bytes() / TYPICAL_ROW_BYTES;
        let due = |it: &History| {
            (it.wants_rebase(max_weight) || self.would_erase(&it.base, it.outline.complete))
                .then(|| it.deferred_read(it.outline.complete))
        };
        self.with_history(CommitTime(u64::MAX), due).ok().flatten()
    }

    /// Moves the base forward, which appending does not do.
    pub(super) fn rebase(&self, content: DeferredContent) {
        self.stop_if_it_fails(|| {
            // The new base is computed without the lock, since that takes time in proportion to the view's size.
            let erases = self.would_erase(&content.base, content.time);
            let base = content.into_base(&self.store, erases, || self.complete().is_some());
            if let (Some(base), ViewFeedState::Live { history, .. }) = (base, &mut *self.state.lock()) {
                if erases && base.time() > history.base.time() {
                    self.erasure.lock().1 = base.time();
                }
                history.rebase(base);
            }
        });
    }

    /// The time and the size of each update that could be [spilled](Self::spill_through).
    pub(super) fn spillable_updates(&self) -> Vec<(CommitTime, usize)> {
        let list = |history: &History| {
            let SpillableUpdates { seen_through, sizes } = &mut *self.spillable.lock();
            let Outline { since, complete, .. } = history.outline;
            let unseen = history.loose_between(std::mem::replace(seen_through, complete), complete);
            sizes.retain(|&(time, _)| time > since);
            sizes.extend(unseen.map(|it| (it.time(), it.spillable_bytes())).filter(|&(_, bytes)| bytes > 0));
            sizes.clone()
        };
        self.with_history(CommitTime(u64::MAX), list).unwrap_or_default()
    }

    /// Moves the rows of the updates up to `time` into runs, as those of large updates are.
    pub(super) fn spill_through(&self, time: CommitTime) {
        let due = |history: &History| {
            let sizes = &mut self.spillable.lock().sizes;
            let due = sizes.extract_if(.., |&mut (at, _)| at <= time);
            Vec::from_iter(due.filter_map(|(at, _)| history.update_at(at)).cloned())
        };
        for update in self.with_history(CommitTime(u64::MAX), due).unwrap_or_default() {
            let Some(spilled) = self.stop_if_it_fails(|| update.in_runs(&self.store)) else { return };
            if let ViewFeedState::Live { history, .. } = &mut *self.state.lock() {
                history.replace(Arc::new(spilled));
            }
        }
    }

    /// How many updates are not bundled.
    pub(super) fn loose_updates(&self) -> usize {
        self.with_history(CommitTime(u64::MAX), |history| history.updates.len()).unwrap_or(0)
    }

    /// Bundles the older updates, after spilling the rows of those that are large enough.
    pub(super) fn bundle(&self) {
        let Ok(Some(end)) = self.with_history(CommitTime(u64::MAX), History::bundling_end) else { return };
        self.spill_through(end);
        for updates in self.with_history(CommitTime(u64::MAX), History::due_bundles).unwrap_or_default() {
            let bundle = UpdateBundle::of(&updates);
            if let ViewFeedState::Live { history, .. } = &mut *self.state.lock() {
                history.take_bundle(bundle);
            }
        }
    }

    /// Drops old history and frees cached encodings. What is kept for pins is deducted from `pin_allowance_bytes`.
    pub(super) fn trim(&self, pin_allowance_bytes: &mut usize) {
        let ViewFeedState::Live { history, released_through } = &mut *self.state.lock() else { return };
        history.trim(&self.pins.lock().times(), pin_allowance_bytes);
        let stale = history.outline.complete.saturating_sub(ENCODINGS_KEPT);
        history.loose_between(*released_through, stale).for_each(|update| update.release_encodings());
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
                join(history, other.between(history.outline.complete, through).collect(), through, checksum)
            }
            (_, ViewDelta::Whole(history)) => {
                *self = Self::Live { history, released_through: CommitTime(0) };
                Ok(())
            }
        }
    }
}

impl ViewDelta {
    /// The approximate size of the delta on the wire, without its runs.
    pub(super) fn bytes(&self) -> usize {
        self.updates().map(|update| update.bytes_without_runs()).sum()
    }

    /// The runs that have to be sent ahead of the delta.
    pub(super) fn runs(&self) -> impl Iterator<Item = &Arc<SortedRun>> {
        self.updates().flat_map(|update| update.runs())
    }

    /// Gives a delta that has just arrived the `runs` that were sent ahead of it.
    pub(super) fn attach_runs(&self, runs: Vec<Arc<SortedRun>>) {
        let mut runs = runs.into_iter();
        let is_whole = self.updates().all(|update| update.attach_runs(&mut runs)) && runs.next().is_none();
        assert!(is_whole, "a view delta has the runs that were sent ahead of it");
    }

    fn updates(&self) -> impl Iterator<Item = &Arc<Update>> {
        match self {
            Self::Whole(history) => Either::Left(history.base_and_updates()),
            Self::Changes { updates, .. } => Either::Right(updates.iter()),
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
const SEE_TO_THE_DISK: &str = "Try another node. If this lasts, see whether this one's disk is full or failing.";
const ONE_IS_WRONG: &str = "One of the two has computed a wrong answer, and there is no telling which.";

fn stopped(reason: &str) -> Error {
    let message = format!("the view was stopped: {reason}");
    if reason.starts_with(RowStore::READ_FAILED) {
        return rows_lost();
    } else if reason == RowStore::NO_ROOM {
        return Error::new(Code::Unavailable, message).with_hint(SEE_TO_THE_DISK);
    }
    Error::new(Code::Damaged, message).with_hint(HOW_TO_RESTART)
}

/// The error with which a view ends, and then its replica, if the disk does not return its rows.
pub(crate) fn rows_lost() -> Error {
    Error::new(Code::Unavailable, format!("a view was stopped: {}", RowStore::READ_FAILED)).with_hint(SEE_TO_THE_DISK)
}

fn is_of_the_disk(ending: &Error) -> bool {
    ending.hint.as_deref() == Some(SEE_TO_THE_DISK)
}

fn disagreement(time: CommitTime) -> Error {
    Error::new(Code::Damaged, format!("the view was stopped, because its replicas disagree about it at time {time}"))
        .with_detail(ONE_IS_WRONG)
        .with_hint(format!("{HOW_TO_RESTART} Please report this: it means a bug, or faulty hardware."))
}
