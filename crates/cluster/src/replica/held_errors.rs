//! Limits the errors that a view holds, and those of all views together, however few each tick adds.
//!
//! Errors never spill, and a feed keeps several copies of them. Only the feed knows which a view holds, since the dataflow
//! keeps no state for them. Whether a view passes its own limit depends on the log alone, so its replicas agree.

use std::collections::{HashMap, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use deltaflow_dataflow::MAX_ERROR_BYTES;
use deltaflow_model::{CommitTime, Diff, Error, ViewId};

use crate::feed::ViewFeed;

/// The size of an error besides its message, as a row.
const FIXED_ERROR_BYTES: usize = 32;
/// The errors of all views may take this fraction of the budget, and no less than those of one view may. They take about
/// three times what is counted.
const BUDGET_FRACTION: usize = 16;
/// How long an error that has been retracted stays in its view's history.
const RETRACTED_FOR: Duration = Duration::from_secs(70);

/// Counts the errors of a replica's views.
pub(super) struct HeldErrors {
    views: HashMap<ViewId, ViewErrors>,
    /// The sum of the views' [`feed_bytes`](ViewErrors::feed_bytes).
    feed_bytes: usize,
    limit_bytes: usize,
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
    pub(super) fn within(budget_bytes: usize) -> Self {
        Self {
            views: HashMap::new(),
            feed_bytes: 0,
            limit_bytes: (budget_bytes / BUDGET_FRACTION).max(MAX_ERROR_BYTES),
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
        let before = self.views.get(&view.id()).map_or(0, ViewErrors::feed_bytes);
        let errors = self.views.entry(view.id()).or_insert_with(|| ViewErrors::restored(view));
        errors.advance(time, changes);
        let after = errors.feed_bytes();
        self.feed_bytes = self.feed_bytes + after - before;

        let mut suspended = Vec::new();
        if errors.bytes > MAX_ERROR_BYTES {
            suspended.push((view.id(), format!("its rows raise {} different errors at one time", errors.copies.len())));
            self.forget(view.id());
        }
        while self.feed_bytes > self.limit_bytes {
            let largest = self.views.iter().map(|(&id, errors)| (errors.feed_bytes(), id)).max();
            let (_, id) = largest.expect("some view holds the errors");
            let limit = self.limit_bytes >> 20;
            let reason =
                format!("its rows raise the most different errors, and those of all views take over {limit} MiB");
            suspended.push((id, reason));
            self.forget(id);
        }
        suspended
    }

    pub(super) fn forget(&mut self, view: ViewId) {
        self.feed_bytes -= self.views.remove(&view).map_or(0, |errors| errors.feed_bytes());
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
        for (diff, error) in changes.iter().filter(|(diff, _)| *diff != 0) {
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
