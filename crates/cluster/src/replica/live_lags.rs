//! Finds the live queries that keep falling behind.
//!
//! Input never waits for a live query, and its leases expire by its own time. So one that is slower than its input would
//! run for ever, and would keep checkpoints from being taken.

use std::collections::HashMap;
use std::time::Duration;

use deltaflow_log::flow_control::STRAGGLING_AFTER;
use deltaflow_model::{CommitTime, ViewId};

/// How long a live query that is far behind may go without gaining. It outlasts one large change, and a query that has
/// not gained by then is about half a minute late.
const MUST_GAIN_WITHIN: Duration = Duration::from_secs(20);
/// How long after a restart from a checkpoint a live query may take to pass the time at which the replica caught up. It
/// has only the ticks since that checkpoint to repeat, which the views have done already.
const MUST_RESUME_WITHIN: Duration = Duration::from_secs(120);
/// After a rebuild, a live query also gets this many times as long as the tables and all the views took together. That
/// grows with the data, as a sound query's own work does.
const REBUILD_TIME_FACTOR: u32 = 10;

/// For each live query that is far behind its tables, its least lag since it fell so far, and when it had that.
#[derive(Default)]
pub(super) struct LiveQueryLags(HashMap<ViewId, (Duration, Duration)>);

impl LiveQueryLags {
    /// Notes the `lags` that live queries have `now`, and returns those that have long failed to gain.
    pub(super) fn left_behind(&mut self, lags: impl Iterator<Item = (ViewId, Duration)>, now: Duration) -> Vec<ViewId> {
        let follow = |(id, lag): (ViewId, Duration)| {
            let unbeaten = self.0.get(&id).filter(|&&(least_lag, _)| lag >= least_lag);
            (id, unbeaten.copied().unwrap_or((lag, now)))
        };
        self.0 = lags.filter(|&(_, lag)| lag > STRAGGLING_AFTER).map(follow).collect();
        self.0.iter().filter(|&(_, &(_, since))| now - since > MUST_GAIN_WITHIN).map(|(&id, _)| id).collect()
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
            (0..100).any(|second| !lags.left_behind(lag(second), Duration::from_secs(second)).is_empty())
        };
        assert!(is_stopped(|second| second / 2));
        assert!(!is_stopped(|_| 5), "it keeps up");
        assert!(!is_stopped(|second| 200 - second / 3), "it catches up");
        assert!(!is_stopped(|second| second % 25), "it is late with a large change now and then");
    }
}
