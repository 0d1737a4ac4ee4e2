//! A clock that stays right when any one machine's clock is wrong.
//!
//! Invariant: the time leaps forward only if two witnesses have said so in the last few seconds, and have said so again
//! when asked afresh. One tick from a clock that is hours fast would expire every row, and commit time can never be put
//! back. The local monotonic clock is one machine's clock too, so it is trusted only for short spans, which never add up.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_log::{Clock, keep_pace};
use deltaflow_model::CommitTime;
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::Witnesses;

/// Clocks that are no further apart than this agree.
pub(crate) const TOLERANCE: Duration = Duration::from_secs(1);
const SAMPLE_EVERY: Duration = Duration::from_millis(500);
/// Slower samples are discarded. A sample's delay can only make the time too early, which destroys nothing.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(2);
/// Older samples do not count. With the tolerance, this is the most that a jump of the local clock can add to the time.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(3);
/// A longer gap between two readings is a pause or a jump of the local clock, and adds nothing to the estimate.
const MAX_GAP: Duration = Duration::from_millis(1500);
/// A witness that is further behind a time that has been decided is slow, since the local clock cannot have added so much.
const MAX_LOCAL_ERROR: Duration = MAX_SAMPLE_AGE.saturating_add(TOLERANCE);
/// A longer step forward must be confirmed. It is how far one clock may move a cluster's commit time.
const MAX_STEP: Duration = Duration::from_secs(5);

/// The local clock, checked against the witnesses' clocks. It gives no time unless at least two witnesses answer.
pub struct MedianClock {
    ours: Arc<dyn Clock>,
    vote: Arc<Mutex<ClockVote>>,
    _sampler: AbortOnDropHandle<Vec<()>>,
}

/// Decides the time from the witnesses' samples. It reads no clock itself. Times are since the Unix epoch.
#[derive(Default)]
struct ClockVote {
    /// Each witness's last reported time, and when it arrived.
    samples: [Option<(Duration, Instant)>; Witnesses::COUNT],
    /// The last time that was decided.
    decided: Option<Duration>,
    /// That time as the local clock has carried it forward, and when. It serves only to recognise a step.
    estimate: Option<(Duration, Instant)>,
    /// The time of the last tick that this sequencer has tried to follow with its own.
    last_tick: Option<Duration>,
    /// For each witness, a time that had been reached before its next sample was asked for.
    reached: [Option<Duration>; Witnesses::COUNT],
    /// Whether each witness's last sample was far behind that time. A sample that has only grown old shows nothing, since
    /// the local clock, by which it ages, may have stood still.
    is_behind: [bool; Witnesses::COUNT],
    /// The witness whose clock is known to be slow, and by how much.
    slow: Option<(usize, Duration)>,
    /// When a step forward was seen that has yet to be confirmed.
    step_seen: Option<Instant>,
    is_split: bool,
}

impl MedianClock {
    /// Starts sampling the witnesses in the background, on the current Tokio runtime.
    pub fn start(ours: Arc<dyn Clock>, witnesses: &Witnesses) -> Self {
        let vote = Arc::<Mutex<ClockVote>>::default();
        let samplers = (0..Witnesses::COUNT).map(|witness| keep_sampling(witnesses.clone(), witness, vote.clone()));
        Self { ours, _sampler: AbortOnDropHandle::new(tokio::spawn(join_all(samplers))), vote }
    }

    /// Returns the local time if it is close to the witnesses', since it runs more smoothly than their samples.
    fn read(&self, last_tick: Option<CommitTime>) -> Option<CommitTime> {
        let voted = self.vote.lock().decide(last_tick.map(since_epoch), Instant::now())?;
        let ours = self.ours.now().filter(|&ours| since_epoch(ours).abs_diff(voted) <= TOLERANCE);
        Some(ours.unwrap_or(CommitTime(0).saturating_add(voted)))
    }
}

impl Clock for MedianClock {
    fn now(&self) -> Option<CommitTime> {
        self.read(None)
    }

    fn tick_time(&self, last_tick: CommitTime, waited: Duration) -> Option<CommitTime> {
        Some(keep_pace(self.read(Some(last_tick).filter(|&time| time > CommitTime(0)))?, last_tick, waited))
    }
}

impl ClockVote {
    /// Records the `time` that a witness was `asked` for, and that arrives `now`.
    fn record(&mut self, witness: usize, time: Duration, asked: Instant, now: Instant) {
        if now - asked < MAX_ROUND_TRIP && self.step_seen.is_none_or(|seen| asked >= seen) {
            self.samples[witness] = Some((time, now));
            self.is_behind[witness] = self.reached[witness] > Some(time.saturating_add(MAX_LOCAL_ERROR));
            // A standby keeps its estimate up to date too.
            self.decide(None, now);
            self.reached[witness] = self.decided.max(self.last_tick);
        }
    }

    /// The time `now`, if it is known.
    ///
    /// With two witnesses that disagree, the time advances with the earlier one, since the later may share this machine's
    /// clock. Say that it was 12:00:00 a second ago. If they say 12:00:01 and 15:00, the first is followed. If they say
    /// 09:00 and 12:00:01, the first must be three hours slow, and is followed with that much added.
    fn decide(&mut self, last_tick: Option<Duration>, now: Instant) -> Option<Duration> {
        let carried = |(time, at): (Duration, Instant)| if now - at <= MAX_GAP { time + (now - at) } else { time };
        let estimate = self.estimate.map(carried).max(last_tick);
        self.estimate = estimate.map(|time| (time, now));
        self.last_tick = self.last_tick.max(last_tick);

        let reading = |witness: usize| {
            let (time, at) = self.samples[witness].filter(|&(_, at)| now - at <= MAX_SAMPLE_AGE)?;
            Some((time.saturating_add(now - at), witness))
        };
        let readings = (0..Witnesses::COUNT).filter_map(reading).sorted().collect_vec();
        let [(early, earliest), (next, _), ..] = readings[..] else { return None };
        let is_split = readings.len() == 2 && next - early > TOLERANCE;
        let time = if readings.len() == Witnesses::COUNT {
            next
        } else if is_split {
            let lag = self.slow.filter(|&(slow, _)| slow == earliest).map_or(Duration::ZERO, |(_, lag)| lag);
            let corrected = early.saturating_add(lag);
            let past = self.decided.max(last_tick)?;
            let if_slow = if past > corrected.saturating_add(MAX_LOCAL_ERROR) { past } else { corrected };
            if self.is_behind[earliest] { next.min(if_slow) } else { early }
        } else {
            early
        };
        if !std::mem::replace(&mut self.is_split, is_split) && is_split {
            let apart = next - early;
            tracing::warn!(
                "only two witnesses tell the time, and their clocks are {apart:.1?} apart: set the wrong one"
            );
        }

        // The samples were taken at different moments, at which different clocks may have been wrong.
        let is_step = estimate.is_some_and(|estimate| time > estimate.saturating_add(MAX_STEP));
        if self.step_seen.is_none() && is_step {
            self.step_seen = Some(now);
            self.samples = Default::default();
            self.slow = None;
            return None;
        }
        // Two witnesses that disagree do not refute a step, since the third may be about to confirm it.
        self.step_seen = self.step_seen.filter(|&seen| is_split && !is_step && now - seen <= MAX_SAMPLE_AGE);
        self.decided = Some(time);
        self.slow = Some((earliest, time - early)).filter(|&(_, lag)| lag > MAX_LOCAL_ERROR);
        self.estimate = Some((time, now));
        Some(time)
    }
}

/// By how much, at least, the wall clock of the witness at `address` differs from both the others' votes, if that is over a second.
pub async fn clock_error(witnesses: &Witnesses, address: &str) -> Option<Duration> {
    let own = witnesses.layout().get().witnesses.iter().position(|witness| witness == address)?;
    let asked = Instant::now();
    let times = join_all((0..Witnesses::COUNT).map(|witness| witnesses.status_of(witness)));
    let times = timeout(MAX_ROUND_TRIP, times).await.ok()?;
    let told =
        |witness: usize| times[witness].as_ref().and_then(|it| if witness == own { it.wall_clock } else { it.clock });
    let times: Vec<Duration> =
        (0..Witnesses::COUNT).map(|witness| told(witness).map(since_epoch)).collect::<Option<_>>()?;
    let others = (0..Witnesses::COUNT).filter(|&other| other != own);
    let nearest = others.map(|other| times[other].abs_diff(times[own])).min()?;
    nearest.checked_sub(asked.elapsed()).filter(|&error| error > TOLERANCE)
}

async fn keep_sampling(witnesses: Witnesses, witness: usize, vote: Arc<Mutex<ClockVote>>) {
    loop {
        let asked = Instant::now();
        if let Some(time) = witnesses.status_of(witness).await.and_then(|status| status.clock) {
            vote.lock().record(witness, since_epoch(time), asked, Instant::now());
        }
        tokio::time::sleep(SAMPLE_EVERY).await;
    }
}

pub(crate) fn since_epoch(time: CommitTime) -> Duration {
    Duration::from_millis(time.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: u64 = 43_200;
    const DAY: u64 = 86_400;

    struct Rig {
        vote: ClockVote,
        now: Instant,
    }

    impl Rig {
        fn at_noon() -> Self {
            let mut rig = Self { vote: ClockVote::default(), now: Instant::now() };
            assert_eq!(rig.after(0, [Some(NOON); 3]), Some(NOON));
            rig
        }

        /// The time after the local clock has advanced by this many seconds, and these samples have arrived.
        fn after(&mut self, seconds: u64, samples: [Option<u64>; 3]) -> Option<u64> {
            self.now += Duration::from_secs(seconds);
            for (witness, time) in samples.into_iter().enumerate() {
                let asked = self.now - Duration::from_millis(1);
                time.inspect(|&time| self.vote.record(witness, Duration::from_secs(time), asked, self.now));
            }
            self.vote.decide(None, self.now).map(|time| time.as_secs())
        }
    }

    #[test]
    fn no_one_clock_moves_the_time() {
        let mut rig = Rig::at_noon();
        assert_eq!(rig.after(1, [Some(NOON + DAY), Some(NOON + 1), Some(NOON + 1)]), Some(NOON + 1));
        assert_eq!(rig.after(1, [Some(7), Some(NOON + 2), Some(NOON + 2)]), Some(NOON + 2));
        assert_eq!(rig.after(4, [Some(NOON + 6), None, None]), None);

        let mut new = Rig { vote: ClockVote::default(), now: Instant::now() };
        assert_eq!(new.after(0, [Some(NOON), Some(NOON + DAY), None]), None);
    }

    #[test]
    fn a_jump_of_the_local_monotonic_clock_does_not_move_the_time() {
        let mut rig = Rig::at_noon();
        assert_eq!(rig.after(DAY, [None; 3]), None);
        // The witness on the same machine has jumped too, and the third is dead.
        assert_eq!(rig.after(0, [Some(NOON + DAY), Some(NOON), None]), Some(NOON));
    }

    #[test]
    fn the_clock_of_a_dead_witness_has_no_vote() {
        let mut rig = Rig::at_noon();
        rig.after(0, [Some(NOON + DAY), None, None]);
        for second in 1..20 {
            let wrong = if second < 10 { 0 } else { DAY };
            assert_eq!(rig.after(1, [None, Some(NOON + second + wrong), Some(NOON + second)]), Some(NOON + second));
        }
    }

    #[test]
    fn time_goes_on_with_one_witness_dead_and_another_slow() {
        let mut rig = Rig::at_noon();
        for second in 1..20 {
            assert_eq!(rig.after(1, [None, Some(second), Some(NOON + second)]), Some(NOON + second));
        }
    }

    #[test]
    fn a_machine_whose_clock_runs_fast_does_not_move_the_time() {
        // It has the sequencer and a witness. By its clock, the other witnesses are often too slow to count.
        let mut rig = Rig::at_noon();
        for second in 1..100 {
            let true_time = NOON + second / 20;
            let time = rig.after(1, [Some(NOON + second), (second % 10 == 0).then_some(true_time), None]);
            assert!(time <= Some(true_time + 3), "the time is {time:?} and not {true_time}");
        }
    }

    #[test]
    fn a_witness_that_was_slow_and_has_been_set_does_not_side_with_a_fast_one() {
        let mut rig = Rig::at_noon();
        for second in 1..10 {
            rig.after(1, [None, Some(second), Some(NOON + second)]);
        }
        for second in 10..20 {
            let time = rig.after(1, [None, Some(NOON + second), Some(NOON + DAY + second)]);
            assert!(time <= Some(NOON + second), "the time is {time:?}");
        }
    }

    #[test]
    fn a_witness_is_not_taken_for_slow_because_the_local_clock_stood_still() {
        let mut rig = Rig::at_noon();
        // The machine of the sequencer and of witness 0 is frozen for 5 s, and its wall clock is then set a day ahead.
        rig.after(0, [Some(NOON + DAY), None, Some(NOON + 5)]);
        rig.vote.samples[2] = None;
        for second in 6..20 {
            let time = rig.after(1, [Some(NOON + DAY + second), Some(NOON + second - 1), None]);
            assert!(time < Some(NOON + second), "the time is {time:?}");
        }
    }

    #[test]
    fn a_new_sequencer_goes_on_with_one_witness_dead_and_another_slow() {
        let mut rig = Rig { vote: ClockVote::default(), now: Instant::now() };
        rig.after(0, [None, Some(0), Some(NOON)]);
        let mut last_tick = Duration::from_secs(NOON);
        for second in 1..=10 {
            last_tick = last_tick.max(rig.vote.decide(Some(last_tick), rig.now).unwrap_or_default());
            rig.after(1, [None, Some(second), Some(NOON + second)]);
        }
        assert!(last_tick >= Duration::from_secs(NOON + 6), "the time is {last_tick:?}");
    }

    #[test]
    fn a_new_sequencer_goes_on_with_two_clocks_that_are_seconds_apart() {
        let mut rig = Rig { vote: ClockVote::default(), now: Instant::now() };
        rig.after(0, [None, Some(NOON + 2), Some(NOON)]);
        let last_tick = Duration::from_secs(NOON - 3);
        assert_eq!(rig.vote.decide(Some(last_tick), rig.now), Some(Duration::from_secs(NOON)));
    }

    #[test]
    fn a_step_is_followed_only_if_fresh_samples_confirm_it() {
        let mut rig = Rig::at_noon();
        rig.after(0, [Some(NOON + DAY), None, None]);
        assert_eq!(rig.after(1, [None, Some(NOON + DAY + 1), Some(NOON + 1)]), None);
        assert_eq!(rig.after(1, [Some(NOON + 2), Some(NOON + DAY + 2), Some(NOON + 2)]), Some(NOON + 2));

        assert_eq!(rig.after(1, [Some(NOON + DAY + 3); 3]), None);
        assert_eq!(rig.after(1, [Some(NOON + DAY + 4); 3]), Some(NOON + DAY + 4));
    }

    #[test]
    fn a_slow_witness_does_not_keep_the_other_two_from_confirming_a_step() {
        for slow in 0..3 {
            let mut rig = Rig::at_noon();
            let samples = |second| [0, 1, 2].map(|witness| Some(if witness == slow { second } else { NOON + second }));
            rig.after(1, samples(1));
            // The sequencer has been paused for a minute.
            rig.after(60, samples(61));
            let times = (62..70).map(|second| rig.after(1, samples(second))).collect_vec();
            assert_eq!(times.last(), Some(&Some(NOON + 69)), "witness {slow} is slow");
        }
    }
}
