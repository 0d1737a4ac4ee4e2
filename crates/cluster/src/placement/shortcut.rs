//! Decides when a replica that is behind starts again from another replica's checkpoint, in place of replaying up to it.
//!
//! Input is admitted as fast as the faster replica applies it. If that one is busy, the other replays little faster than
//! the log grows, and would stay behind for as long as the load lasts. See `journal/a-shortcut-to-the-other-replica.md`.

use std::time::Duration;

/// A restart loses about this much, however little state there is.
const RESTART_COST: Duration = Duration::from_secs(5);
/// Half of what a slow network carries, so that a shortcut saves at least twice the time of its transfer.
const TRANSFER_BYTES_PER_SECOND: u64 = 50 << 20;
/// A replica has this long to halve its gap. It outlasts a burst of input and two of the other replica's checkpoints.
const FIRST_TIMEOUT: Duration = Duration::from_secs(12);
/// Earlier shortcuts are forgotten once the worker has had no gap for this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(120);

/// What one worker remembers of its replicas' gaps.
///
/// The timeout doubles at each shortcut. So a replica that cannot use the checkpoint, as when its disk is too small, is
/// in the end left to finish its replay.
#[derive(Default)]
pub(super) struct ShortcutPolicy {
    recent_shortcuts: u32,
    /// The gap that is to be halved, and for how long that has been awaited.
    awaited: Option<(Duration, Duration)>,
    without_gap_for: Duration,
}

impl ShortcutPolicy {
    /// Whether a replica that holds `state_bytes` should start again, now that another's checkpoint is `gap` ahead of its
    /// slowest view. The last review was `elapsed` ago. It never should unless the other replica `can_serve` alone.
    pub(super) fn review(&mut self, elapsed: Duration, gap: Duration, state_bytes: u64, can_serve: bool) -> bool {
        if gap <= RESTART_COST + Duration::from_secs(state_bytes / TRANSFER_BYTES_PER_SECOND) {
            self.awaited = None;
            self.without_gap_for += elapsed;
            if self.without_gap_for >= FORGOTTEN_AFTER {
                self.recent_shortcuts = 0;
            }
            return false;
        }
        self.without_gap_for = Duration::ZERO;
        let (first_gap, waited) = match self.awaited {
            Some((first_gap, waited)) if 2 * gap > first_gap => (first_gap, waited + elapsed),
            _ => (gap, Duration::ZERO),
        };
        let is_due = can_serve && waited >= FIRST_TIMEOUT.saturating_mul(2u32.saturating_pow(self.recent_shortcuts));
        self.recent_shortcuts += u32::from(is_due);
        self.awaited = (!is_due).then_some((first_gap, waited));
        is_due
    }

    /// Gives a new replica the whole timeout, whatever ended the last one.
    pub(super) fn note_start(&mut self) {
        self.awaited = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a replica starts again, if `gap_at` gives its gap in seconds.
    fn shortcuts(state_bytes: u64, can_serve: bool, gap_at: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut policy = ShortcutPolicy::default();
        let review = |&second: &u64| {
            policy.review(Duration::from_secs(1), Duration::from_secs(gap_at(second)), state_bytes, can_serve)
        };
        (0..200).filter(review).collect()
    }

    #[test]
    fn a_replica_that_hardly_gains_starts_again_ever_less_often() {
        assert_eq!(shortcuts(0, true, |second| 40 - second / 10), [12, 37, 86, 183]);
        assert_eq!(shortcuts(0, true, |second| if (13..150).contains(&second) { 0 } else { 20 }), [12, 162, 187]);
    }

    #[test]
    fn a_replica_goes_on_if_it_gains_or_the_transfer_is_long_or_the_other_needs_it() {
        assert!(shortcuts(0, true, |second| 60u64.saturating_sub(3 * second)).is_empty());
        assert!(shortcuts(10 << 30, true, |_| 120).is_empty());
        assert!(shortcuts(0, false, |_| 120).is_empty());
    }
}
