//! Limits the errors that a view holds, and those of all views together, however few each tick adds.
//!
//! Errors never spill, and a feed keeps several copies of them. Only the feed knows which a view holds, since the dataflow
//! keeps no state for them. Whether a view passes its own limit depends on the log alone, so its replicas agree.
//!
//! Invariant: a view is given all the errors of a time, or neither that time nor any later one.
//!
//! Invariant: others' errors never stop a view that holds no more than an equal share of the room.

use std::collections::{HashMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use deltaflow_dataflow::{MAX_ERROR_BYTES, MemoryBudget};
use deltaflow_model::{CommitTime, Diff, Error, ViewId};

use crate::feed::ViewFeed;

/// The size of an error besides its message, as a row.
const FIXED_ERROR_BYTES: usize = 32;
/// The errors of all views may take this fraction of the budget, and no less than those of one view may.
const BUDGET_FRACTION: usize = 16;
/// Errors take about this many times what is counted.
const COPIES: usize = 3;
/// However many errors a view holds, it may gain this much while there is no room. It is about two hundred errors.
const FEW_ERROR_BYTES: usize = 16 << 10;
/// How long an error that has been retracted stays in its view's history.
const RETRACTED_FOR: Duration = Duration::from_secs(70);

/// Counts the errors of a replica's views.
pub(super) struct HeldErrors {
    views: HashMap<ViewId, ViewErrors>,
    /// The sum of the views' [`feed_bytes`](ViewErrors::feed_bytes).
    feed_bytes: usize,
    limit_bytes: usize,
    /// The size of the errors of each view that has failed here. Its feed keeps them until the log suspends it, which takes
    /// a second or more.
    failed_bytes: HashMap<ViewId, usize>,
    /// How much each view has gained since there was last room.
    gained_bytes: HashMap<ViewId, usize>,
    memory: Arc<MemoryBudget>,
}

/// Counts the different errors of one view.
#[derive(Default)]
struct ViewErrors {
    /// The copies of each error, by its hash.
    copies: HashMap<u64, Diff>,
    bytes: usize,
    /// The size of the errors that have gone at each recent time, oldest first, and the sum of those.
    retracted: VecDeque<(CommitTime, usize)>,
    retracted_bytes: usize,
}

impl HeldErrors {
    pub(super) fn within(memory: &Arc<MemoryBudget>) -> Self {
        Self {
            views: HashMap::new(),
            feed_bytes: 0,
            limit_bytes: (memory.budget_bytes() / BUDGET_FRACTION).max(MAX_ERROR_BYTES),
            failed_bytes: HashMap::new(),
            gained_bytes: HashMap::new(),
            memory: Arc::clone(memory),
        }
    }

    /// Counts the `changes` that `view` is about to be given at `time`. Returns the views to suspend, with the reasons.
    pub(super) fn admit(
        &mut self,
        view: &ViewFeed,
        time: CommitTime,
        changes: &[(Diff, Error)],
    ) -> Vec<(ViewId, String)> {
        // A replay repeats ticks that the view already has.
        if view.complete().map_or_else(|| !view.is_backfilling(), |complete| time <= complete) {
            return Vec::new();
        }
        let errors = self.views.entry(view.id()).or_insert_with(|| {
            let restored = ViewErrors::restored(view);
            self.feed_bytes += restored.feed_bytes();
            restored
        });
        let before = errors.feed_bytes();
        errors.advance(time, changes);
        let after = errors.feed_bytes();
        self.feed_bytes = self.feed_bytes + after - before;

        let mut suspended = Vec::new();
        let count = errors.copies.len();
        if errors.bytes > MAX_ERROR_BYTES {
            suspended.push((view.id(), format!("its rows raise {count} different errors at one time")));
            self.fail(view.id(), before);
        } else if after > before && !self.has_room_for(view.id(), after - before) {
            let reason =
                format!("its rows raise {count} different errors, and those of all views leave no room for more");
            suspended.push((view.id(), reason));
            self.fail(view.id(), before);
        }
        while self.feed_bytes > self.limit_bytes {
            let largest = self.views.iter().map(|(&id, errors)| (errors.feed_bytes(), id)).max();
            let (bytes, id) = largest.expect("some view holds the errors");
            let limit = self.limit_bytes >> 20;
            let reason =
                format!("its rows raise the most different errors, and those of all views take over {limit} MiB");
            suspended.push((id, reason));
            self.fail(id, if id == view.id() { before } else { bytes });
        }
        suspended
    }

    pub(super) fn forget(&mut self, view: ViewId) {
        self.feed_bytes -= self.views.remove(&view).map_or(0, |errors| errors.feed_bytes());
        self.failed_bytes.remove(&view);
        self.gained_bytes.remove(&view);
    }

    /// Notes that `view` takes no further changes, and that its feed has these `bytes` of errors.
    fn fail(&mut self, view: ViewId, bytes: usize) {
        self.forget(view);
        self.failed_bytes.insert(view, bytes);
    }

    /// The room for the errors of all views, with those that have failed, since failing a view frees nothing at once. In a
    /// process that is over its budget, it shrinks as that nears the tenth by which the budget may be passed.
    fn room_bytes(&self) -> usize {
        if !self.memory.is_overrun() {
            return self.limit_bytes / 4 * 5;
        }
        let left_bytes = (self.memory.budget_bytes() / 10 * 11).saturating_sub(self.memory.resident_bytes());
        (left_bytes / COPIES).clamp(self.limit_bytes / 16, self.limit_bytes / 4)
    }

    /// Whether `view` may gain these `bytes`, which have been counted already.
    ///
    /// The views that have failed count among those that share the room.
    fn has_room_for(&mut self, view: ViewId, bytes: usize) -> bool {
        let all_bytes = self.feed_bytes.min(self.limit_bytes) + self.failed_bytes.values().sum::<usize>();
        let max_bytes = self.room_bytes();
        if all_bytes <= max_bytes {
            self.gained_bytes.clear();
            return true;
        }
        let gained_bytes = self.gained_bytes.entry(view).or_default();
        *gained_bytes += bytes;
        *gained_bytes <= FEW_ERROR_BYTES || {
            let holders = self.views.values().filter(|it| it.feed_bytes() > 0).count() + self.failed_bytes.len();
            self.views[&view].feed_bytes() * holders <= self.limit_bytes.min(max_bytes)
        }
    }
}

impl ViewErrors {
    /// Counts the errors that `view` holds already.
    fn restored(view: &ViewFeed) -> Self {
        let mut errors = Self::default();
        if view.is_broken() {
            view.history().iter().flat_map(|history| history.changes_to_errors()).for_each(|it| _ = errors.add(&it));
        }
        errors
    }

    /// The size of the errors that the view holds or has lately held.
    fn feed_bytes(&self) -> usize {
        self.bytes + self.retracted_bytes
    }

    fn advance(&mut self, time: CommitTime, changes: &[(Diff, Error)]) {
        while let Some((_, bytes)) = self.retracted.pop_front_if(|(at, _)| time.since(*at) > RETRACTED_FOR) {
            self.retracted_bytes -= bytes;
        }
        let gone_bytes = self.add(changes);
        self.retracted.extend((gone_bytes > 0).then_some((time, gone_bytes)));
        self.retracted_bytes += gone_bytes;
    }

    /// Returns the size of the errors that have gone.
    fn add(&mut self, changes: &[(Diff, Error)]) -> usize {
        let mut gone_bytes = 0;
        for (diff, error) in changes.iter().filter(|(diff, error)| *diff != 0 && !error.is_skipped_row()) {
            let hash = self.copies.hasher().hash_one(error);
            let before = self.copies.remove(&hash).unwrap_or(0);
            let after = before.saturating_add(*diff);
            let bytes = FIXED_ERROR_BYTES + error.message.len();
            self.bytes = self.bytes + bytes * usize::from(after != 0) - bytes * usize::from(before != 0);
            self.copies.extend((after != 0).then_some((hash, after)));
            gone_bytes += bytes * usize::from(after == 0);
        }
        gone_bytes
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use deltaflow_model::Code;

    use super::*;
    use crate::feed::tests::counters;

    /// As many different errors as `count`, which are counted as 100 bytes each.
    fn errors(time: CommitTime, count: usize) -> Vec<(Diff, Error)> {
        (0..count).map(|row| (1, Error::new(Code::InvalidText, format!("{:034}{row:034}", time.0)))).collect()
    }

    #[tokio::test]
    async fn errors_of_failed_views_count_until_the_log_suspends_them_but_a_view_with_few_goes_on() {
        let folder = tempfile::tempdir().unwrap();
        // A budget this small is not enforced, so the size of the test's process plays no part.
        let mut held = HeldErrors::within(&MemoryBudget::new(64 << 20, folder.path().into()));
        let (_feed, views) = counters(103);
        let start = views[0].complete().unwrap();
        let mut failed = BTreeSet::new();
        let mut given_bytes = 0;
        // The first view raises no errors, the second raises ten at each tick, and the third waits for later.
        let counts = [0, 10, 0].into_iter().chain([5000; 100]);
        for time in (1..=5).map(|tick| CommitTime(start.0 + tick)) {
            for (view, count) in views.iter().zip(counts.clone()) {
                if !failed.contains(&view.id()) {
                    failed.extend(held.admit(view, time, &errors(time, count)).into_iter().map(|(id, _)| id));
                    given_bytes += if failed.contains(&view.id()) { 0 } else { 100 * count };
                }
            }
        }
        assert!(given_bytes < 42 << 20, "the feeds were given {given_bytes} bytes of errors");
        assert!(views[..3].iter().all(|view| !failed.contains(&view.id())));

        failed.iter().for_each(|&view| held.forget(view));
        let later = CommitTime(start.0 + 6);
        assert_eq!(held.admit(&views[2], later, &errors(later, 5000)), []);
    }

    #[tokio::test]
    async fn the_room_for_errors_shrinks_as_the_process_nears_its_limit() {
        let (_feed, views) = counters(1);
        let time = views[0].complete().unwrap().next();
        let fails_at = |resident_mib: usize| {
            let memory = MemoryBudget::new(256 << 20, "unused".into());
            memory.pretend_resident(resident_mib << 20);
            !HeldErrors::within(&memory).admit(&views[0], time, &errors(time, 40_000)).is_empty()
        };
        assert_eq!([200, 260, 280].map(fails_at), [false, false, true]);
    }

    #[tokio::test]
    async fn a_flood_in_two_views_does_not_cost_a_third_that_stays_within_an_equal_share() {
        let folder = tempfile::tempdir().unwrap();
        let mut held = HeldErrors::within(&MemoryBudget::new(64 << 20, folder.path().into()));
        let (_feed, views) = counters(3);
        let start = views[0].complete().unwrap();
        let mut fails = |view: usize, tick, count| {
            let time = CommitTime(start.0 + tick);
            Vec::from_iter(held.admit(&views[view], time, &errors(time, count)).into_iter().map(|(id, _)| id))
        };
        assert_eq!(fails(0, 1, 240_000), []);
        assert_eq!(fails(1, 1, 220_000), [views[0].id()]);
        assert_eq!(fails(2, 1, 1000), []);
        assert_eq!(fails(2, 2, 100_000), []);
        assert_eq!(fails(2, 3, 12_000), [views[2].id()], "there is no room for another flood");
    }
}
