//! A clock that stays right when any one machine's clock is wrong.
//!
//! Invariant: the time is within [`TOLERANCE`] of the median of the three witnesses' clocks. One tick from a clock that
//! is hours fast would expire every row, and commit time can never be put back.

use std::sync::Arc;
use std::time::Duration;

use deltaflow_log::Clock;
use deltaflow_model::CommitTime;
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::Witnesses;

const TOLERANCE: Duration = Duration::from_secs(1);
const SAMPLE_EVERY: Duration = Duration::from_millis(500);
/// Slower samples are discarded, since they say too little about when the witness read its clock.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(500);

/// Each witness's last reported time, and when it arrived by the local monotonic clock.
type Samples = [Option<(CommitTime, Instant)>; Witnesses::COUNT];

/// The local clock, checked against the witnesses' clocks. It gives no time until at least two witnesses agree.
pub struct MedianClock {
    ours: Arc<dyn Clock>,
    samples: Arc<Mutex<Samples>>,
    _sampler: AbortOnDropHandle<Vec<()>>,
}

impl MedianClock {
    /// Starts sampling the witnesses in the background, on the current Tokio runtime.
    pub fn start(ours: Arc<dyn Clock>, witnesses: &Witnesses) -> Self {
        let samples = Arc::<Mutex<Samples>>::default();
        let samplers = (0..Witnesses::COUNT).map(|witness| keep_sampling(witnesses.clone(), witness, samples.clone()));
        Self { ours, _sampler: AbortOnDropHandle::new(tokio::spawn(join_all(samplers))), samples }
    }
}

impl Clock for MedianClock {
    fn now(&self) -> Option<CommitTime> {
        let samples = *self.samples.lock();
        let readings = samples.into_iter().flatten().map(|(time, at)| time.saturating_add(at.elapsed()));
        checked_time(self.ours.now(), &readings.sorted().collect_vec())
    }
}

async fn keep_sampling(witnesses: Witnesses, witness: usize, samples: Arc<Mutex<Samples>>) {
    loop {
        let asked = Instant::now();
        if let Some(time) = witnesses.clock_of(witness).await
            && asked.elapsed() < MAX_ROUND_TRIP
        {
            samples.lock()[witness] = Some((time, Instant::now()));
        }
        tokio::time::sleep(SAMPLE_EVERY).await;
    }
}

/// Returns the local time if it is close to the witnesses' median, since it runs more smoothly than their samples.
/// Otherwise returns the median, or `None` if that is not known.
fn checked_time(ours: Option<CommitTime>, sorted_readings: &[CommitTime]) -> Option<CommitTime> {
    let agree = |one: CommitTime, other: CommitTime| Duration::from_millis(one.0.abs_diff(other.0)) <= TOLERANCE;
    let median = match *sorted_readings {
        [_, median, _] => median,
        // If two readings agree, the median lies between them whatever the third is.
        [early, late] if agree(early, late) => early,
        _ => return None,
    };
    Some(ours.filter(|&ours| agree(ours, median)).unwrap_or(median))
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON: u64 = 43_200_000;
    const FAST: u64 = NOON + 32_400_000;

    fn time(ours: u64, readings: &[u64]) -> Option<u64> {
        checked_time(Some(CommitTime(ours)), &readings.iter().map(|&ms| CommitTime(ms)).collect_vec())
            .map(|time| time.0)
    }

    #[test]
    fn no_one_clock_moves_the_time() {
        assert_eq!(time(NOON + 7, &[NOON, NOON + 1, FAST]), Some(NOON + 7));
        assert_eq!(time(FAST, &[NOON, NOON + 1, FAST]), Some(NOON + 1));
        assert_eq!(time(0, &[NOON, NOON + 1]), Some(NOON));
        assert_eq!(time(FAST, &[NOON, FAST]), None);
        assert_eq!(time(NOON, &[NOON]), None);
    }
}
