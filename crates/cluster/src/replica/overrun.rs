//! Slows input as a process comes to pass its memory budget, whatever has taken it there.
//!
//! Much of what input costs is not state, such as the views' last minute of changes and the allocator's slack. No view
//! can be blamed for that. Heavy input is held back for a part of each second, which is the longer the fuller the process is.
//! Its rows then share fewer ticks, so the views have fewer changes to keep.
//!
//! Invariants: input is held back for over a second only while the process is at its limit. Memory that input has no part
//! in does not stop the writers for good.

use std::time::Duration;

use deltaflow_memory::LEAST_BUDGET_BYTES;

use crate::stats::MemoryUse;

/// The *limit* is this fraction of the budget short of a tenth over it, which is room for the input that is under way. Twice
/// as much made Marrow's batches wait for up to 14 s in 512 MiB.
const MARGIN_FRACTION: u64 = 40;
/// Input is slowed within this distance of the limit, which is the size of a compaction's burst under Marrow's views.
const SLOWING_BYTES: u64 = 64 << 20;
/// A gateway refuses input once a batch has waited for longer than this.
const PERIOD: Duration = Duration::from_secs(1);
/// The most of a period for which input is held back below the limit. The rest is time for three ticks.
const MAX_HELD_SHARE: f64 = 0.85;
/// The highest pressure is forgotten over this time. Checkpoints and compactions bring their bursts at shorter intervals.
const FORGOTTEN_OVER: Duration = Duration::from_secs(20);
/// Whatever earlier input left behind has been freed after this long.
const GIVE_UP_AFTER: Duration = Duration::from_secs(90);

/// Decides when a replica asks for light input only.
#[derive(Default)]
pub(super) struct OverrunThrottle {
    reviewed_at: Duration,
    /// The share of each period for which input is held back.
    held_share: f64,
    /// Since when the process has been at its limit, if it is.
    full_since: Option<Duration>,
    /// A pressure that stopping input did not bring down. Only growth beyond it stops input again.
    tolerated: f64,
}

impl OverrunThrottle {
    /// Whether heavy input should wait at `now`, if the fullest process of the replica is under this [`pressure`].
    pub(super) fn review(&mut self, now: Duration, pressure: f64) -> bool {
        let forgotten = (now - std::mem::replace(&mut self.reviewed_at, now)).div_duration_f64(FORGOTTEN_OVER);
        self.held_share = (self.held_share - forgotten).max(pressure).min(MAX_HELD_SHARE);
        if self.held_share == 0.0 {
            self.tolerated = 0.0;
        }
        self.full_since = (pressure > self.tolerated.max(1.0)).then(|| self.full_since.unwrap_or(now));
        if self.full_since.take_if(|since| now - *since >= GIVE_UP_AFTER).is_some() {
            self.tolerated = 1.25 * pressure;
        }
        self.full_since.is_some() || now.div_duration_f64(PERIOD).fract() < self.held_share
    }
}

/// How near a process is to its limit. It is zero until input should be slowed, and one at the limit.
pub(super) fn pressure(MemoryUse { budget_bytes, resident_bytes, .. }: MemoryUse) -> f64 {
    if budget_bytes < LEAST_BUDGET_BYTES as u64 {
        return 0.0;
    }
    let slowing_bytes = SLOWING_BYTES.clamp(budget_bytes / 20, budget_bytes / 16);
    let slowed_from_bytes =
        budget_bytes.saturating_add(budget_bytes / 10 - budget_bytes / MARGIN_FRACTION) - slowing_bytes;
    resident_bytes.saturating_sub(slowed_from_bytes) as f64 / slowing_bytes as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how many twentieths of each second input is held back, if `pressure_at` gives the pressure in each.
    fn held(pressure_at: impl Fn(u64) -> f64) -> Vec<usize> {
        let mut throttle = OverrunThrottle::default();
        let mut is_held = |second, tick: u64| {
            throttle.review(Duration::from_millis(1_000 * second + 50 * tick + 25), pressure_at(second))
        };
        (0..300).map(|second| (0..20).filter(|&tick| is_held(second, tick)).count()).collect()
    }

    #[test]
    fn after_a_burst_input_flows_in_every_second_and_is_slowed_ever_less() {
        let held = held(|second| if second == 0 { 1.5 } else { 0.0 });
        assert_eq!([0, 1, 10, 20].map(|second| held[second]), [20, 16, 8, 0]);
    }

    #[test]
    fn an_overrun_that_stopping_input_does_not_cure_only_slows_it_until_it_grows() {
        let held = held(|second| if second == 200 { 2.0 } else { 1.2 });
        assert_eq!([89, 91, 200, 201].map(|second| held[second]), [20, 17, 20, 17]);
    }

    #[test]
    fn input_is_stopped_while_the_process_still_has_room_for_what_is_under_way() {
        let at = |budget_mib: u64, resident_mib: u64| {
            pressure(MemoryUse {
                budget_bytes: budget_mib << 20,
                resident_bytes: resident_mib << 20,
                unspillable_bytes: 0,
            })
        };
        assert_eq!([at(640, 648), at(640, 668), at(640, 688), at(4_000, 4_100)], [0.0, 0.5, 1.0, 0.0]);
    }
}
