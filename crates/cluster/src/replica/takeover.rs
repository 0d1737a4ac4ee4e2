//! Decides whether a replica could take over the views that the shard's other replicas serve.
//!
//! A replica that has reached the end of the log may still be computing a view, which would stop if the other replica
//! ended. It is not asked for more than the others have done, so a view that is suspended, stands still or is
//! backfilling everywhere holds up nothing. This module uses no socket or clock.

use std::collections::BTreeMap;
use std::time::Duration;

use deltaflow_model::{CommitTime, ViewId};

use super::trouble::Condition;
use crate::stats::CAUGHT_UP_WITHIN;

/// A new replica is judged once it has kept up with the log for this long. By then each replica has checked its views,
/// which it does once a second, and has heard what the others found.
const REVIEWED_WITHIN: Duration = Duration::from_millis(1500);
/// A view counts as served for this long after another replica has advanced it. That outlasts a burst of input, and a
/// few questions that go unanswered.
const SERVED_FOR: Duration = Duration::from_secs(30);
/// Replicas never finish a new view at the same moment, so one that is behind for less than this is not held to it.
const GRACE: Duration = Duration::from_secs(2);

/// A place in the log. As a goal, it asks that the views which exist there be complete beyond its time.
#[derive(Clone, Copy)]
pub(super) struct TakeoverGoal {
    pub(super) time: CommitTime,
    /// The id of the first view that is created later.
    pub(super) next_view: ViewId,
}

/// Compares one replica's progress in each view with that of the others.
///
/// The first goal is the end of the log when the replica started. Once that is met, a view that is behind sets another,
/// however often. So a replica that keeps finishing new views late never catches up. Cheap views do not have that effect,
/// since each is finished within the [`GRACE`].
pub(super) struct TakeoverCheck {
    goal: TakeoverGoal,
    /// Since when the replica has missed its current goal, if it does.
    unmet_since: Option<Duration>,
    /// When the replica was first found to keep up with the log.
    current_since: Option<Duration>,
    elsewhere: BTreeMap<ViewId, PeerProgress>,
}

/// How far the other replicas have got with one view.
struct PeerProgress {
    complete: CommitTime,
    advanced_at: Duration,
    /// Since when this replica has been well behind them, if it is.
    ahead_since: Option<Duration>,
}

impl TakeoverCheck {
    pub(super) fn new(goal: TakeoverGoal) -> Self {
        Self { goal, unmet_since: None, current_since: None, elsewhere: BTreeMap::new() }
    }

    /// The number of views that would stop if the `others` ended, or `None` if it is too early to tell. `head` is the end
    /// of the log, and only views for which `counts` holds are considered.
    pub(super) fn review(
        &mut self,
        now: Duration,
        head: TakeoverGoal,
        own: &Condition,
        others: &[Condition],
        counts: impl Fn(ViewId) -> bool,
    ) -> Option<usize> {
        for other in others {
            // A replica of release 0.1 says only which views are fresh.
            let fresh = other.fresh.iter().filter(|_| other.is_current && other.complete.is_empty());
            for (&view, &complete) in other.complete.iter().chain(fresh.map(|view| (view, &head.time))) {
                let first = PeerProgress { complete, advanced_at: now, ahead_since: None };
                let peer = self.elsewhere.entry(view).or_insert(first);
                if complete > peer.complete {
                    peer.complete = complete;
                    peer.advanced_at = now;
                }
            }
        }
        self.elsewhere.retain(|&view, _| counts(view));

        let mut missed = 0;
        let mut behind = 0;
        // A replica that has taken long over a goal may have fallen behind with a later view, and must show that it has not.
        let was_slow = self.unmet_since.is_some_and(|since| now - since > CAUGHT_UP_WITHIN);
        let grace = if was_slow { Duration::ZERO } else { GRACE };
        for (&view, peer) in &mut self.elsewhere {
            let complete = own.complete.get(&view).copied().unwrap_or_default();
            // A view that lags by a minute there is no worse off for lagging by a little more here.
            let max_lag = CAUGHT_UP_WITHIN + 2 * head.time.since(peer.complete);
            let is_served = now - peer.advanced_at < SERVED_FOR;
            let is_behind = is_served && head.time.since(complete) > max_lag;
            peer.ahead_since = is_behind.then(|| peer.ahead_since.unwrap_or(now));
            behind += usize::from(peer.ahead_since.is_some_and(|since| now - since >= grace));
            // A peer that keeps up is about to reach the goal, if it has not yet said so.
            let peer_is_there = peer.complete >= self.goal.time || head.time.since(peer.complete) < CAUGHT_UP_WITHIN;
            let is_due = view < self.goal.next_view && (is_behind || is_served && peer_is_there);
            // A view that is being computed again stands at its checkpoint, which may be of the goal's own tick.
            missed += usize::from(is_due && complete <= self.goal.time);
        }
        if missed == 0 {
            self.unmet_since = None;
        }
        if missed == 0 && behind > 0 {
            self.goal = head;
            missed = behind;
        }
        if missed > 0 {
            self.unmet_since.get_or_insert(now);
        }
        self.current_since = self.current_since.or(own.is_current.then_some(now));
        self.current_since.filter(|&since| now - since >= REVIEWED_WITHIN).map(|_| missed)
    }
}

#[cfg(test)]
#[path = "takeover_tests.rs"]
mod tests;
