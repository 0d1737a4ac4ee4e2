//! Slows input while a process is over its memory budget, whatever has taken it there.
//!
//! Much of what input costs is not state, such as the views' last minute of changes and the allocator's slack. No view
//! can be blamed for that, but it is freed within about a minute once input has slowed.
//!
//! Invariant: memory that input has no part in does not slow the writers for good.

use std::time::Duration;

use super::resources::MIN_BLAMED_BYTES;
use crate::stats::MemoryUse;

/// Input is slowed beyond this percentage of the budget. Eviction has by then taken all that it can.
const MAX_PERCENT: u64 = 105;
/// How long input stays slow after an overrun. Checkpoints and compactions each bring a burst of memory at shorter
/// intervals than this, and the process must not grow between two of those.
const SLOW_FOR: Duration = Duration::from_secs(12);
/// Whatever earlier input left behind has been freed after this long.
const GIVE_UP_AFTER: Duration = Duration::from_secs(90);

/// Decides when a replica asks for light input only.
#[derive(Default)]
pub(super) struct OverrunThrottle {
    /// When input began to be slowed, if it is.
    slow_since: Option<Duration>,
    slow_until: Duration,
    /// When the process was last beyond [`MAX_PERCENT`].
    overran_at: Duration,
    /// The highest percentage of the budget in this overrun.
    peak_percent: u64,
    /// A peak that slowing input did not bring down. Only growth beyond it slows input again.
    tolerated_percent: u64,
}

impl OverrunThrottle {
    /// Whether input should be slow at `now`, if the fullest process of the replica holds `percent` of its budget.
    pub(super) fn review(&mut self, now: Duration, percent: u64) -> bool {
        if now - self.overran_at >= GIVE_UP_AFTER {
            *self = Self::default();
        }
        if percent > MAX_PERCENT {
            self.overran_at = now;
            self.peak_percent = self.peak_percent.max(percent);
            if percent > self.tolerated_percent {
                self.slow_until = now + SLOW_FOR;
            }
        }
        self.slow_since = (now < self.slow_until).then(|| self.slow_since.unwrap_or(now));
        if self.slow_since.take_if(|since| now - *since >= GIVE_UP_AFTER).is_some() {
            self.tolerated_percent = self.peak_percent + 1;
            self.slow_until = now;
        }
        self.slow_since.is_some()
    }
}

/// The percentage of its budget that a process holds, rounded up. It is zero if the budget is too small to be kept.
pub(super) fn percent_of_budget(MemoryUse { budget_bytes, resident_bytes, .. }: MemoryUse) -> u64 {
    if budget_bytes < MIN_BLAMED_BYTES { 0 } else { (100 * resident_bytes).div_ceil(budget_bytes) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which input begins or ceases to be slow, if `percent_at` gives the size of the process.
    fn switches(percent_at: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut throttle = OverrunThrottle::default();
        let mut is_slow = false;
        let switches = |&second: &u64| {
            let was_slow = is_slow;
            is_slow = throttle.review(Duration::from_secs(second), percent_at(second));
            is_slow != was_slow
        };
        (0..1_000).filter(switches).collect()
    }

    #[test]
    fn input_stays_slow_between_bursts_of_memory() {
        assert_eq!(switches(|second| if second <= 30 && second % 10 == 0 { 106 } else { 95 }), [0, 42]);
        assert!(switches(|_| 105).is_empty());
    }

    #[test]
    fn an_overrun_that_slow_input_does_not_cure_is_tolerated_until_it_grows_or_ends() {
        let percent_at = |second| match second {
            200 => 110,
            300..500 | 510.. => 90,
            _ => 107,
        };
        assert_eq!(switches(percent_at), [0, 90, 200, 212, 500, 521]);
    }
}
