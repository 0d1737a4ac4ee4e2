//! Follows several views together, advancing only to times at which all of them are complete.
//!
//! A subscription stores only a position, and uses the views' histories as its queue. A slow subscriber therefore holds
//! nothing back. It gets an error once the history that it needs has been trimmed.

use std::sync::Arc;

use deltaflow_dataflow::{ChangeSet, RowSet, RowSorter, RowStore};
use deltaflow_model::containment::contain;
use deltaflow_model::{Code, CommitTime, Result};

use super::content::DeferredContent;
use super::{HistoryPin, Update, ViewFeed};
use crate::reading::unreadable;
use crate::threads::blocking;

/// A position in the changes of one or more views, from which [`Self::next`] steps forward.
pub struct FeedSubscription {
    views: Vec<Arc<ViewFeed>>,
    after: CommitTime,
    pin: Option<HistoryPin>,
}

/// A step to a later time at which all the views of a subscription are complete.
pub struct Advance {
    /// The time that the subscription has reached.
    pub complete: CommitTime,
    /// Every change since the last step, in order of time, each with the index of its view in the subscription.
    pub updates: Vec<(usize, Arc<Update>)>,
}

impl Advance {
    /// Has the view at this `place` gain those of the `rows` whose diffs are positive a millisecond before the step ends,
    /// and lose them at its end. It may block.
    pub fn add_fleeting_rows(&mut self, place: usize, rows: &RowSet, store: &RowStore) {
        for (time, is_lost) in [(self.complete, true), (CommitTime(self.complete.0 - 1), false)] {
            let mut sorter = RowSorter::new(store, rows.chunk());
            for rows in rows.stream().map(|rows| rows.filter(|row| rows.diffs()[row] > 0)) {
                sorter.push(if is_lost { rows.negate() } else { rows });
            }
            let changes = ChangeSet { rows: sorter.finish(), errors: Vec::new() };
            if !changes.rows.is_empty() {
                let at = self.updates.partition_point(|(_, update)| update.time() < self.complete);
                self.updates.insert(at, (place, Arc::new(Update::new(time, &changes, 0))));
            }
        }
    }
}

impl FeedSubscription {
    /// Waits until all the views are complete at `at_least` or later, and starts from the latest such time. Read each
    /// view [as of](ViewFeed::read_as_of) [`Self::position`] for the content that the changes will apply to.
    pub async fn open(views: Vec<Arc<ViewFeed>>, at_least: CommitTime) -> Result<Self> {
        let latest = common_time(&views, at_least).await?;
        Self::begin_from(views, latest).await
    }

    /// Starts from `after`, or from the latest of the views' beginnings, since a view has no earlier content.
    async fn begin_from(views: Vec<Arc<ViewFeed>>, mut after: CommitTime) -> Result<Self> {
        for view in &views {
            after = after.max(view.readable_from()?);
        }
        common_time(&views, after).await?;
        Ok(Self { views, after, pin: None })
    }

    /// Waits until `view` has its first content, and starts from the earliest time at which it can be read. Its changes
    /// are [kept](Self::keep_history) until the subscription has caught up.
    pub async fn from_earliest(view: Arc<ViewFeed>) -> Result<Self> {
        view.reach(CommitTime::default()).await?;
        let mut subscription = Self { after: view.readable_from()?, views: vec![view], pin: None };
        subscription.keep_history();
        Ok(subscription)
    }

    /// Starts from a time that any node declared complete. Fails with `HistoryGone` unless every view reaches back to it.
    pub async fn resume(views: Vec<Arc<ViewFeed>>, after: CommitTime) -> Result<Self> {
        common_time(&views, after).await?;
        views.iter().try_for_each(|view| view.with_history(after, |_| ()))?;
        Ok(Self { views, after, pin: None })
    }

    /// Resumes `views` from before some of them replaced their `former` selves, all at one time and with the same columns.
    /// Returns the step to the end of the former views' history and the step across the replacement, or `None` if
    /// `after` is not in that history.
    pub async fn resume_across(
        former: Vec<Arc<ViewFeed>>,
        views: Vec<(Arc<ViewFeed>, usize)>,
        after: CommitTime,
    ) -> Result<Option<(Self, [Advance; 2])>> {
        let replaced = former.iter().zip(&views).filter(|(old, (new, _))| old.id() != new.id());
        let ends = replaced.map(|(old, _)| old.with_any_history(|history| history.outline.complete));
        let Some(complete) = ends.min().flatten().filter(|&end| end >= after) else { return Ok(None) };
        let (views, widths): (Vec<_>, _) = views.into_iter().unzip();
        common_time(&views, complete).await?;
        let mut updates = Vec::new();
        for (position, view) in former.iter().enumerate() {
            let reaches_back = view.with_any_history(|history| {
                updates.extend(history.between(after, complete).map(|update| (position, update.clone())));
                history.outline.since <= after
            });
            if reaches_back != Some(true) {
                return Ok(None);
            }
        }
        updates.sort_by_key(|(_, update)| update.time());

        let earliest = Self::begin_from(views, complete.next());
        let mut subscription = Self { views: former, after: complete, pin: None };
        let crossing = subscription.switch_to(earliest, widths).await?;
        Ok(Some((subscription, [Advance { complete, updates }, crossing])))
    }

    /// The time up to which all changes have been returned.
    pub fn position(&self) -> CommitTime {
        self.after
    }

    /// Asks the views to keep their changes for longer than usual, until this subscription has caught up. Call it
    /// before reading a large content or update, which may take longer than a view's history lasts.
    pub fn keep_history(&mut self) {
        self.pin.get_or_insert_with(|| HistoryPin::new(&self.views, self.after));
    }

    /// Waits for every view to move on, and steps forward by at most a few seconds. It is safe to cancel.
    pub async fn next(&mut self) -> Result<Advance> {
        let common = common_time(&self.views, self.after.next()).await?;
        let complete = common.min(self.views[0].with_history(self.after, |history| history.stride(self.after))?);
        let mut updates = Vec::new();
        for (position, view) in self.views.iter().enumerate() {
            view.with_history(self.after, |history| {
                updates.extend(history.between(self.after, complete).map(|update| (position, update)));
            })?;
        }
        updates.sort_by_key(|(_, update)| update.time());
        self.after = complete;
        self.pin = self.pin.take().filter(|_| complete < common).inspect(|pin| pin.advance(complete));
        Ok(Advance { complete, updates })
    }

    /// Continues the subscription with `views`, some of which may be replacements for its current views. Each comes
    /// with the number of leading columns that it shares with the view that it replaces.
    ///
    /// The step goes to `at_least` or later, and declares no time before that complete. For a replaced view it holds
    /// one update: the difference between the old view's last content and the new view's content. So it does for any
    /// other view whose changes could not be kept for as long as the replacements took.
    pub async fn hand_over(&mut self, views: Vec<(Arc<ViewFeed>, usize)>, at_least: CommitTime) -> Result<Advance> {
        let (views, widths) = views.into_iter().unzip();
        self.switch_to(Self::open(views, at_least.max(self.after.next())), widths).await
    }

    /// Becomes the `next` subscription, and returns the step to its position.
    async fn switch_to(&mut self, next: impl Future<Output = Result<Self>>, widths: Vec<usize>) -> Result<Advance> {
        self.keep_history();
        // A pin has limits, so each view's content is held as well. That copies no rows.
        let hold =
            |view: &Arc<ViewFeed>| view.with_history(self.after, |history| history.deferred_read(self.after)).ok();
        let contents: Vec<Option<DeferredContent>> = self.views.iter().map(hold).collect();
        let mut next = next.await?;
        next.keep_history();
        let complete = next.after;
        let mut updates = Vec::new();
        for (position, ((old, new), held)) in self.views.iter().zip(&next.views).zip(contents).enumerate() {
            if old.id() == new.id() {
                let kept = old.with_history(self.after, |history| {
                    updates.extend(history.between(self.after, complete).map(|update| (position, update)));
                });
                match kept {
                    Ok(()) => continue,
                    Err(error) if error.code == Code::HistoryGone => {}
                    Err(error) => return Err(error),
                }
            }
            let store = old.store.clone();
            let before = match held {
                Some(held) => blocking(move || contain(|| held.read(&store))).await.map_err(unreadable)?,
                None => old.read_as_of(self.after).await?,
            };
            let after = new.read_as_of(complete).await?;
            let width = widths[position];
            let store = new.store.clone();
            let difference = move || Update::new(complete, &after.less(before, width, &store), 0);
            let update = blocking(move || contain(difference)).await.map_err(unreadable)?;
            updates.push((position, Arc::new(update)));
        }
        updates.sort_by_key(|(_, update)| update.time());
        *self = next;
        Ok(Advance { complete, updates })
    }
}

/// Waits until all `views` are complete at `at_least` or later, and returns the latest time at which they all are.
///
/// The views are awaited one at a time, so one that is already complete costs only an atomic load.
async fn common_time(views: &[Arc<ViewFeed>], at_least: CommitTime) -> Result<CommitTime> {
    assert!(!views.is_empty(), "a subscription follows at least one view");
    for view in views {
        view.reach(at_least).await?;
    }
    Ok(views.iter().map(|view| view.complete().unwrap_or(at_least)).min().unwrap_or(at_least))
}
