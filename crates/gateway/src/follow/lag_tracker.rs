//! Detects a subscriber that will never catch up, early enough that the view still has the history for it to resume
//! from.

use std::time::{Duration, Instant};

use deltaflow_model::{Code, CommitTime, Error};

/// Tracks whether one subscriber's lag is shrinking.
#[derive(Default)]
pub(super) struct LagTracker {
    /// The subscriber's smallest lag since it fell behind, and when it had that lag.
    best: Option<(Duration, Instant)>,
}

impl LagTracker {
    /// A subscriber with at most this lag does not count as behind.
    const HARMLESS_LAG: Duration = Duration::from_secs(5);
    /// How long a subscriber that is behind may go without reaching a new smallest lag.
    const GRACE: Duration = Duration::from_secs(20);

    /// Records the current lag, and returns false if the subscriber should be dropped.
    pub(super) fn keeps_up(&mut self, lag: Duration, now: Instant) -> bool {
        match self.best {
            _ if lag <= Self::HARMLESS_LAG => self.best = None,
            Some((least, since)) if lag >= least => return now - since < Self::GRACE,
            _ => self.best = Some((lag, now)),
        }
        true
    }

    /// Notes that one line has `taken` this long. No subscriber can gain ground in the middle of a line, so after a
    /// very long one it starts afresh.
    pub(super) fn note_long_line(&mut self, taken: Duration) {
        self.best = self.best.filter(|_| taken <= Self::HARMLESS_LAG);
    }
}

pub(super) fn too_slow(position: CommitTime) -> Error {
    Error::new(Code::Overloaded, "the subscriber is falling further and further behind")
        .with_hint(format!("Resume after {position} within half a minute, perhaps with fewer views."))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the second at which a subscriber is dropped, given its lag in each second.
    fn dropped_at(lags: impl Iterator<Item = u64>) -> Option<u64> {
        let mut lag_tracker = LagTracker::default();
        let start = Instant::now();
        let seconds = Duration::from_secs;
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
    fn the_ground_that_is_lost_during_one_very_long_line_is_not_held_against_a_subscriber() {
        let mut lag_tracker = LagTracker::default();
        let start = Instant::now();
        assert!(lag_tracker.keeps_up(Duration::from_secs(30), start));
        lag_tracker.note_long_line(Duration::from_secs(100));
        assert!(lag_tracker.keeps_up(Duration::from_secs(100), start + Duration::from_secs(100)));
    }

    #[test]
    fn a_subscriber_that_gains_ground_is_kept_however_far_behind() {
        assert_eq!(dropped_at((0..600).rev().map(|left| left / 10)), None);
    }
}
