//! Keeps a new view from holding back input while it works off the ticks that arrived during its backfill.
//!
//! Such a view starts with a lag as long as its backfill took, which looks like overload. Holding back input helps only
//! if the lag is growing, or if most views are new, as when a replica has started from a snapshot of the tables.

use std::collections::HashMap;
use std::time::Duration;

use deltaflow_model::{CommitTime, ViewId};

/// A view that lags the tables by no more than this has caught up.
const CAUGHT_UP_LAG: Duration = Duration::from_millis(250);
/// A view whose lag has grown by this much since its backfill ended is falling behind, so input waits for it.
const MAX_LAG_GROWTH: Duration = Duration::from_secs(1);

/// The new views that have not caught up yet, each with its lag when its backfill ended, or `None` until then.
#[derive(Default)]
pub struct BackfillingViews(HashMap<ViewId, Option<Duration>>);

impl BackfillingViews {
    /// The complete times of those `views` that input should wait for. The tables are complete at `applied`. A view
    /// that is still backfilling has no complete time, and is never waited for.
    pub fn views_to_wait_for(
        &mut self,
        applied: CommitTime,
        views: impl Iterator<Item = (ViewId, Option<CommitTime>)>,
    ) -> Vec<CommitTime> {
        let before = std::mem::take(&mut self.0);
        let mut settled = Vec::new();
        let mut exempt = Vec::new();
        for (view, complete) in views {
            let Some(complete) = complete else {
                self.0.insert(view, None);
                continue;
            };
            let lag = applied.since(complete);
            match before.get(&view).map(|first_lag| first_lag.unwrap_or(lag)) {
                Some(first_lag) if CAUGHT_UP_LAG < lag && lag < first_lag + MAX_LAG_GROWTH => {
                    self.0.insert(view, Some(first_lag));
                    exempt.push(complete);
                }
                _ => settled.push(complete),
            }
        }
        if exempt.len() > settled.len() {
            settled.append(&mut exempt);
        }
        settled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a new view is waited for at each second, given its lag in seconds. The other views have no lag.
    fn waited_for(others: u64, lags: &[u64]) -> Vec<bool> {
        let mut backfilling = BackfillingViews::default();
        let mut look = |second: u64, lag: Option<u64>| {
            let now = CommitTime(1000 * second);
            let new = (ViewId(others), lag.map(|lag| CommitTime(1000 * (second - lag))));
            let views = (0..others).map(|view| (ViewId(view), Some(now))).chain([new]);
            backfilling.views_to_wait_for(now, views).len() as u64 > others
        };
        look(99, None);
        (100..).zip(lags).map(|(second, &lag)| look(second, Some(lag))).collect()
    }

    #[test]
    fn a_new_view_is_not_waited_for_until_it_first_catches_up() {
        assert_eq!(waited_for(3, &[8, 4, 0, 2]), [false, false, true, true]);
    }

    #[test]
    fn input_waits_for_a_new_view_that_falls_behind_or_is_the_only_view() {
        assert_eq!(waited_for(3, &[2, 3, 1]), [false, true, true]);
        assert_eq!(waited_for(0, &[8, 4]), [true, true]);
    }
}
