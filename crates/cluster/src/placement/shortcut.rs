//! Decides when a replica that is behind starts again from another replica's checkpoint, in place of replaying up to it.
//!
//! Input is admitted as fast as the faster replica applies it. If that one is busy, the other replays little faster than
//! the log grows, and would stay behind for as long as the load lasts. See `journal/a-shortcut-to-the-other-replica.md`
//! and `journal/an-emptied-worker.md`.
//!
//! Invariant: a replica starts again only once it has replayed for at least as long as a start takes, at a speed at which
//! starting again would catch up sooner.

use std::time::Duration;

/// A restart loses about this much, however little state there is.
const RESTART_COST: Duration = Duration::from_secs(5);
/// A sender's limit. State is taken to be fetched no faster, and to be opened no faster either, whatever the last start
/// took, since it may have grown since then.
const FASTEST_BYTES_PER_SECOND: f64 = 250e6;
/// A replica that has not moved yet is taken to be reading its state for as long as a slow disk would take.
const SLOWEST_BYTES_PER_SECOND: f64 = 50e6;
/// A replica's speed is watched for at least this long. It outlasts a burst of input and two of the other's checkpoints.
const SHORTEST_TRIAL: Duration = Duration::from_secs(12);
/// Earlier shortcuts are forgotten once the worker has had no gap for this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(120);

/// How long the steps of a replica's start have taken.
#[derive(Clone, Copy, Default)]
pub(super) struct StartCost {
    pub(super) fetching: Duration,
    /// From the end of fetching until the replay had begun to move. The log goes on meanwhile.
    pub(super) opening: Duration,
}

/// How a replica that has opened its state stands.
#[derive(Clone, Copy)]
pub(super) struct ReplayReading {
    /// How its tables and the views that input waits for stand, unless they have caught up with the log.
    pub(super) most_views: Option<ReplayStanding>,
    pub(super) slowest_view: ReplayStanding,
    pub(super) state_bytes: u64,
    /// Whether the other replica could serve alone.
    pub(super) can_serve: bool,
}

/// How far some views have got.
#[derive(Clone, Copy)]
pub(super) struct ReplayStanding {
    /// How much of the log they have replayed since the last reading.
    pub(super) advanced: Duration,
    /// How far another replica's checkpoint is ahead of them.
    pub(super) gap: Duration,
}

/// What one worker remembers of its replicas' gaps.
///
/// The trial doubles at each shortcut. So a replica that cannot use the checkpoint, as when its disk is too small, is
/// in the end left to finish its replay.
#[derive(Default)]
pub(super) struct ShortcutPolicy {
    recent_shortcuts: u32,
    cost: StartCost,
    trial: ReplayTrial,
    without_gap_for: Duration,
}

/// The time for which a replica with a gap is watched. Only its second half counts, since a replay begins on cold state.
#[derive(Default)]
struct ReplayTrial {
    lasted: Duration,
    counted: Duration,
    /// How much of the log has been replayed in the time that counts.
    advanced: Duration,
}

/// The longest that a replica with so much state may take to move, once it has loaded its checkpoint.
pub(super) fn longest_warm_up(state_bytes: u64) -> Duration {
    Duration::from_secs_f64(state_bytes as f64 / SLOWEST_BYTES_PER_SECOND)
}

impl ShortcutPolicy {
    /// Whether the replica should start again. The last review was `elapsed` ago.
    ///
    /// For example, fetching took 50 s and opening 60 s, and the gap is 200 s. A new start takes 115 s, and leaves the
    /// replica 135 s further on. So it is worth it if the replay gains under 1.2 s a second, and it is taken below half that.
    pub(super) fn review(&mut self, elapsed: Duration, reading: ReplayReading) -> bool {
        let ReplayReading { most_views, slowest_view, state_bytes, can_serve } = reading;
        // Workers serve cheap views first, so a costly one shows its speed only once the others have caught up.
        let ReplayStanding { advanced, gap } = most_views.unwrap_or(slowest_view);
        let least = Duration::from_secs_f64(state_bytes as f64 / FASTEST_BYTES_PER_SECOND);
        let opening = self.cost.opening.max(least);
        let whole_start = RESTART_COST + self.cost.fetching.max(least) + opening;
        let saved = gap.saturating_sub(RESTART_COST + opening);
        if saved <= opening {
            self.trial = ReplayTrial::default();
            self.without_gap_for += elapsed;
            if self.without_gap_for >= FORGOTTEN_AFTER {
                self.recent_shortcuts = 0;
            }
            return false;
        }
        self.without_gap_for = Duration::ZERO;
        let length = SHORTEST_TRIAL.max(whole_start).saturating_mul(2u32.saturating_pow(self.recent_shortcuts));
        let Some(gain) = self.trial.gain(elapsed, advanced, length) else { return false };
        let is_due = can_serve && 2.0 * gain * whole_start.as_secs_f64() < saved.as_secs_f64();
        self.recent_shortcuts += u32::from(is_due);
        is_due
    }

    /// Gives a new replica a whole trial, whatever ended the last one.
    pub(super) fn note_start(&mut self, cost: StartCost) {
        self.cost = cost;
        self.trial = ReplayTrial::default();
    }
}

impl ReplayTrial {
    /// Notes that the replay has `advanced` in the time that has `elapsed`. Once the trial has had its `length`, this
    /// returns the seconds that the replay has gained on the log in a second, and the next trial begins.
    fn gain(&mut self, elapsed: Duration, advanced: Duration, length: Duration) -> Option<f64> {
        self.lasted += elapsed;
        if self.lasted > length / 2 {
            self.counted += elapsed;
            self.advanced += advanced;
        }
        let ended = (self.lasted > length).then(|| std::mem::take(self))?;
        Some(ended.advanced.div_duration_f64(ended.counted) - 1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAYS_EIGHTH_BYTES: u64 = 11_000_000_000;

    /// The seconds at which a replica starts again, if `gap_at` gives its gap in tenths of a second.
    fn shortcuts(cost_s: [u64; 2], state_bytes: u64, can_serve: bool, gap_at: impl Fn(u64) -> u64) -> Vec<u64> {
        let mut policy = ShortcutPolicy::default();
        let [fetching, opening] = cost_s.map(Duration::from_secs);
        policy.note_start(StartCost { fetching, opening });
        let gap_at = |second| Duration::from_millis(100 * gap_at(second));
        let review = |&second: &u64| {
            let gap = gap_at(second);
            let advanced = (gap_at(second.saturating_sub(1)) + Duration::from_secs(1)).saturating_sub(gap);
            let slowest_view = ReplayStanding { advanced, gap };
            policy.review(
                Duration::from_secs(1),
                ReplayReading { most_views: None, slowest_view, state_bytes, can_serve },
            )
        };
        (0..200).filter(review).collect()
    }

    #[test]
    fn a_replica_that_hardly_gains_starts_again_ever_less_often() {
        assert_eq!(shortcuts([0, 0], 0, true, |second| 400 - second), [12, 37, 86, 183]);
        let gap_at = |second| if (13..150).contains(&second) { 0 } else { 200 };
        assert_eq!(shortcuts([0, 0], 0, true, gap_at), [12, 162, 187]);
    }

    #[test]
    fn a_replica_goes_on_if_it_gains_or_the_transfer_is_long_or_the_other_needs_it() {
        assert!(shortcuts([0, 0], 0, true, |second| 600u64.saturating_sub(30 * second)).is_empty());
        assert!(shortcuts([220, 0], 10 << 30, true, |_| 1200).is_empty());
        assert!(shortcuts([0, 0], 0, false, |_| 1200).is_empty());
    }

    #[test]
    fn a_start_is_not_repeated_for_the_gap_that_it_has_caused_itself() {
        assert!(shortcuts([45, 35], 0, true, |_| 680).is_empty(), "however little state the replica reports");
        assert!(shortcuts([0, 0], DAYS_EIGHTH_BYTES, true, |_| 680).is_empty(), "its state has grown since it started");
    }

    #[test]
    fn a_view_that_stands_still_is_judged_only_once_the_others_have_caught_up() {
        let mut policy = ShortcutPolicy::default();
        let review = |&second: &u64| {
            let others = ReplayStanding { advanced: Duration::from_millis(1100), gap: Duration::from_secs(4) };
            let slowest_view = ReplayStanding { advanced: Duration::ZERO, gap: Duration::from_secs(20 + second) };
            let most_views = (second < 60).then_some(others);
            policy.review(
                Duration::from_secs(1),
                ReplayReading { most_views, slowest_view, state_bytes: 0, can_serve: true },
            )
        };
        assert_eq!((0..).find(review), Some(72));
    }

    #[test]
    fn a_replica_with_much_state_is_judged_by_its_speed_once_it_is_warm() {
        let after_a_cold_minute = |tenths_gained: u64| {
            let gap_at = |second: u64| 2000 + 9 * second.min(55) - tenths_gained * second.saturating_sub(55);
            shortcuts([50, 60], DAYS_EIGHTH_BYTES, true, gap_at)
        };
        assert_eq!(after_a_cold_minute(1), [115]);
        assert!(after_a_cold_minute(8).is_empty());
    }
}
