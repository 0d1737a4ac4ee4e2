//! Tells a subscriber that is catching up from one that never will, while there is still history for it to resume from.

use std::time::{Duration, Instant};

use deltaflow_model::{Code, CommitTime, Error};

#[derive(Default)]
pub(super) struct LagTracker {
    /// Its least lag since it fell behind, and when that was.
    best: Option<(Duration, Instant)>,
}

impl LagTracker {
    const HARMLESS_LAG: Duration = Duration::from_secs(5);
    const GRACE: Duration = Duration::from_secs(20);

    pub(super) fn keeps_up(&mut self, lag: Duration, now: Instant) -> bool {
        match self.best {
            _ if lag <= Self::HARMLESS_LAG => self.best = None,
            Some((least, since)) if lag >= least => return now - since < Self::GRACE,
            _ => self.best = Some((lag, now)),
        }
        true
    }
}

pub(super) fn too_slow(position: CommitTime) -> Error {
    Error::new(Code::Overloaded, "the subscriber is falling further and further behind")
        .with_hint(format!("Resume after {position} within half a minute, perhaps with fewer views."))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which a subscriber is dropped, given its lag in each.
    fn dropped_at(lags: impl Iterator<Item = u64>) -> Option<u64> {
        let (mut lag_tracker, start, seconds) = (LagTracker::default(), Instant::now(), Duration::from_secs);
        (0..)
            .zip(lags)
            .find(|&(second, lag)| !lag_tracker.keeps_up(seconds(lag), start + seconds(second)))
            .map(|(at, _)| at)
    }

    #[test]
    fn a_subscriber_that_loses_ground_is_dropped_in_time_to_resume() {
        assert_eq!(dropped_at(0..60), Some(26));
    }

    #[test]
    fn a_subscriber_that_gains_ground_is_kept_however_far_behind() {
        assert_eq!(dropped_at((0..600).rev().map(|left| left / 10)), None);
    }
}
