//! Finds the live queries that keep falling behind.
//!
//! Input never waits for a live query, and its leases expire by its own time. So one that is slower than its input would
//! run for ever, and would keep checkpoints from being taken. But queries that are behind together share the
//! workers, and none is blamed for the time that the others have had.

use std::collections::HashMap;
use std::time::Duration;

use deltaflow_log::flow_control::STRAGGLING_AFTER;
use deltaflow_model::{CommitTime, ViewId};

/// How long a live query that is far behind may go without gaining. It outlasts one large change, and a query that has
/// not gained by then is about half a minute late.
const MUST_GAIN_WITHIN: Duration = Duration::from_secs(20);
/// How much of that time must have been the query's own. A backfill of under 100,000 rows, which shows no progress until
/// it ends, seldom takes a fifth of this.
const MIN_OWN_TIME: Duration = Duration::from_secs(5);
/// Once the last checkpoint is this old, waiting for others is no excuse, or a crowd of slow queries could prevent every
/// checkpoint. It is time for 300 backfills of a second each.
const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(300);
/// How long after a restart from a checkpoint a live query may take to pass the time at which the replica caught up. It
/// has only the ticks since that checkpoint to repeat, which the views have done already.
const MUST_RESUME_WITHIN: Duration = Duration::from_secs(120);
/// After a rebuild, a live query also gets this many times as long as the tables and all the views took together. That
/// grows with the data, as a sound query's own work does.
const REBUILD_TIME_FACTOR: u32 = 10;

/// The live queries that are far behind their tables.
#[derive(Default)]
pub(super) struct LiveQueryLags {
    queries: HashMap<ViewId, LeastLag>,
    reviewed_at: Duration,
    /// The time that a query would have had to itself if it had always been behind, and shared equally with the others.
    shares: Duration,
}

/// The least lag of a query since it fell far behind.
#[derive(Clone, Copy)]
struct LeastLag {
    lag: Duration,
    /// When the query had that lag.
    at: Duration,
    /// What [`LiveQueryLags::shares`] was then.
    shares: Duration,
}

impl LiveQueryLags {
    /// Notes the `lags` that live queries have `now`, and returns those that have long failed to gain. `other_backfills`
    /// counts the views and ad-hoc queries that have no content yet, and so take their share of the workers too.
    pub(super) fn left_behind(
        &mut self,
        lags: impl Iterator<Item = (ViewId, Duration)>,
        other_backfills: usize,
        checkpoint_age: Duration,
        now: Duration,
    ) -> Vec<ViewId> {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.shares += elapsed / (self.queries.len() + other_backfills).max(1) as u32;
        let follow = |(id, lag): (ViewId, Duration)| {
            let unbeaten = self.queries.get(&id).filter(|least| lag >= least.lag);
            (id, unbeaten.copied().unwrap_or(LeastLag { lag, at: now, shares: self.shares }))
        };
        self.queries = lags.filter(|&(_, lag)| lag > STRAGGLING_AFTER).map(follow).collect();
        let has_failed = |least: &LeastLag| {
            let has_had_its_turn = self.shares - least.shares >= MIN_OWN_TIME;
            now - least.at > MUST_GAIN_WITHIN && (has_had_its_turn || checkpoint_age > MAX_CHECKPOINT_AGE)
        };
        self.queries.iter().filter(|(_, least)| has_failed(least)).map(|(&id, _)| id).collect()
    }
}

/// The lag that a live query which is `complete` at a time is to blame for, given the time of the `slowest` view.
///
/// It has none until it has passed the time at which the replica caught up. Before that it may be computed again after a
/// loss of state, during which its complete time stays where it was, however fast it gains. This excuse ends
/// when the views pass the `deadline`, which is not known while they are being computed again themselves.
///
/// A query that has no content yet is judged by the time that its backfill has `reached`, since checkpoints wait for that too.
pub(super) fn own_lag(
    complete: Option<CommitTime>,
    reached: Option<CommitTime>,
    caught_up_at: CommitTime,
    slowest: CommitTime,
    deadline: Option<CommitTime>,
) -> Option<Duration> {
    let complete = complete.or(reached)?;
    let should_have_resumed = deadline.is_some_and(|deadline| slowest > deadline);
    (complete >= caught_up_at || should_have_resumed).then(|| slowest.since(complete))
}

/// The time by which the live queries that a replica began with must have caught up, given that its views did so at
/// `views_ready_at`. `rebuild_took` is zero if the replica computed nothing again.
pub(super) fn resume_deadline(views_ready_at: CommitTime, rebuild_took: Duration) -> CommitTime {
    views_ready_at.saturating_add(MUST_RESUME_WITHIN + REBUILD_TIME_FACTOR * rebuild_took)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_live_query_is_not_blamed_for_a_rebuild_or_for_a_lag_that_views_share() {
        let at = |seconds: u64| CommitTime(seconds * 1000);
        assert_eq!(own_lag(Some(at(19)), None, at(22), at(60), None), None, "it is being computed again");
        assert_eq!(own_lag(Some(at(25)), None, at(22), at(24), None), Some(Duration::ZERO), "a view is further behind");
        assert_eq!(own_lag(Some(at(25)), None, at(22), at(60), None), Some(Duration::from_secs(35)));
    }

    #[test]
    fn a_live_query_is_blamed_for_a_backfill_that_falls_behind_unless_the_replica_began_with_it() {
        let lag = |reached| own_lag(None, Some(CommitTime(reached)), CommitTime(22_000), CommitTime(60_000), None);
        assert_eq!(lag(25_000), Some(Duration::from_secs(35)));
        assert_eq!(lag(19_000), None);
    }

    #[test]
    fn a_restart_from_a_checkpoint_does_not_excuse_a_live_query_for_ever() {
        let at = |seconds: u64| CommitTime(seconds * 1000);
        let deadline = Some(resume_deadline(at(22), Duration::ZERO));
        for (complete, reached) in [(None, Some(at(19))), (Some(at(19)), None)] {
            assert_eq!(own_lag(complete, reached, at(22), at(60), deadline), None, "it may be replaying");
            assert_eq!(own_lag(complete, reached, at(22), at(219), deadline), Some(Duration::from_secs(200)));
            assert_eq!(own_lag(complete, reached, at(22), at(9000), None), None, "a rebuild may take hours");
        }
    }

    #[test]
    fn a_rebuild_excuses_a_live_query_for_a_time_that_follows_from_how_long_the_views_took() {
        let at = |seconds: u64| CommitTime(seconds * 1000);
        let is_judged_after_an_hour = |rebuild_seconds| {
            let deadline = resume_deadline(at(22), Duration::from_secs(rebuild_seconds));
            own_lag(None, Some(at(19)), at(22), at(3600), Some(deadline)).is_some()
        };
        assert_eq!([1, 60, 600].map(is_judged_after_an_hour), [true, true, false]);
    }

    #[test]
    fn only_a_live_query_that_keeps_falling_behind_is_stopped() {
        let is_stopped = |lag_at: fn(u64) -> u64| {
            let mut lags = LiveQueryLags::default();
            let lag = |second| [(ViewId(1), Duration::from_secs(lag_at(second)))].into_iter();
            (0..100)
                .any(|second| !lags.left_behind(lag(second), 0, Duration::ZERO, Duration::from_secs(second)).is_empty())
        };
        assert!(is_stopped(|second| second / 2));
        assert!(!is_stopped(|_| 5), "it keeps up");
        assert!(!is_stopped(|second| 200 - second / 3), "it catches up");
        assert!(!is_stopped(|second| second % 25), "it is late with a large change now and then");
    }

    #[test]
    fn a_live_query_is_not_blamed_for_waiting_for_others_unless_checkpoints_are_long_overdue() {
        // The second at which so many queries are stopped, if none of them ever ends its backfill.
        let stopped_at = |queries: u64, other_backfills| {
            let mut lags = LiveQueryLags::default();
            let seconds = (0..).map(Duration::from_secs);
            let mut is_stopped = |now| {
                let stuck = (0..queries).map(|id| (ViewId(id), now));
                !lags.left_behind(stuck, other_backfills, now, now).is_empty()
            };
            seconds.take_while(|&now| !is_stopped(now)).count()
        };
        assert_eq!([1, 4, 10, 25, 75, 1000].map(|queries| stopped_at(queries, 0)), [32, 32, 61, 136, 301, 301]);
        assert_eq!(stopped_at(1, 9), 61);
    }
}
