//! Decides when the next checkpoint is due, by what it would cost and by what a restart would have to replay without it.
//!
//! See `journal/the-tick-follows-the-load.md`.

use std::time::Duration;

/// A checkpoint is put off for at most this many of the shortest intervals, which is 20 s. The log that follows the last
/// two is then among the 70 s that are kept in any case.
const MAX_INTERVALS: u32 = 4;
/// A restart may take this many of them to replay the log and to catch up with what comes meanwhile, which is 10 s.
const REPLAY_INTERVALS: u32 = 2;
/// A checkpoint is cheap if it takes under one part in this many of a core.
const INTERVAL_PER_COST: u32 = 50;

/// What has happened since the last checkpoint began.
#[derive(Clone, Copy)]
pub(super) struct SinceCheckpoint {
    pub(super) elapsed: Duration,
    /// The CPU time that saving it took.
    pub(super) save_cost: Duration,
    /// The time for which the operators of a worker thread have worked, on average.
    pub(super) work: Duration,
}

impl SinceCheckpoint {
    /// Whether the next checkpoint is due, if the `shortest` interval has passed.
    pub(super) fn is_due(self, shortest: Duration) -> bool {
        // A replay gains on the log only in the time that new ticks leave over.
        let spare = 1.0 - self.work.div_duration_f64(self.elapsed);
        let is_replay_long = self.work.as_secs_f64() >= spare * (REPLAY_INTERVALS * shortest).as_secs_f64();
        is_replay_long || self.elapsed >= (INTERVAL_PER_COST * self.save_cost).min(MAX_INTERVALS * shortest)
    }
}

#[test]
fn a_costly_checkpoint_is_put_off_for_as_long_as_a_replay_would_be_short() {
    let due_after_s = |save_ms, busy_percent: u32| {
        let is_due = |&seconds: &u64| {
            let elapsed = Duration::from_secs(seconds);
            let work = elapsed * busy_percent / 100;
            SinceCheckpoint { elapsed, save_cost: Duration::from_millis(save_ms), work }.is_due(Duration::from_secs(5))
        };
        (5..).find(is_due).unwrap()
    };
    assert_eq!([10, 200, 3000].map(|save_ms| due_after_s(save_ms, 1)), [5, 10, 20]);
    assert_eq!([30, 45, 60, 90, 120].map(|busy_percent| due_after_s(3000, busy_percent)), [20, 13, 7, 5, 5]);
}
