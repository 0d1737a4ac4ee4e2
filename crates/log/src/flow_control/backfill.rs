//! Keeps a new view from setting the pace while it works off the ticks that came during its catching up.
//!
//! It begins as far behind as that took, which looks just like being swamped. But holding back input is the cure only
//! if it is losing ground, or if most views are new, as when a replica has started from the tables.

use std::collections::HashMap;
use std::time::Duration;

use deltaflow_model::{CommitTime, ViewId};

/// A view this close to the tables has drawn level,
const CAUGHT_UP_LAG: Duration = Duration::from_millis(250);
/// and one that is this much further back than it began is losing ground.
const MAX_LAG_GROWTH: Duration = Duration::from_secs(1);

/// Each has the lag that it began with, once it has begun.
#[derive(Default)]
pub struct BackfillingViews(HashMap<ViewId, Option<Duration>>);

impl BackfillingViews {
    /// The complete times of those `views` that input should wait for. The tables have got to `applied`.
    pub fn views_to_wait_for(
        &mut self,
        applied: CommitTime,
        views: impl Iterator<Item = (ViewId, Option<CommitTime>)>,
    ) -> Vec<CommitTime> {
        let (before, mut settled, mut exempt) = (std::mem::take(&mut self.0), Vec::new(), Vec::new());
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

    /// Whether a new view is waited for at each second, given how many it is behind. The others are prompt.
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
    fn a_new_view_is_excused_until_it_first_draws_level() {
        assert_eq!(waited_for(3, &[8, 4, 0, 2]), [false, false, true, true]);
    }

    #[test]
    fn input_waits_for_one_that_loses_ground_or_is_the_only_view() {
        assert_eq!(waited_for(3, &[2, 3, 1]), [false, true, true]);
        assert_eq!(waited_for(0, &[8, 4]), [true, true]);
    }
}
