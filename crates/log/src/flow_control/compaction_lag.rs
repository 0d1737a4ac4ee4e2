//! Slows input to the speed of compaction, as a last resort, so that the log cannot grow without bound.
//!
//! To stop input until compaction had caught up would stop it for minutes. So once compaction is too far behind, the rows that
//! wait for it are kept at what they then were, and each snapshot makes room for as many as it has compacted. That room is
//! given out evenly, over as long as the snapshot took.
//!
//! Invariant: this follows from the ticks since the last snapshot alone, so a sequencer that takes over knows it too.

use std::collections::VecDeque;
use std::time::Duration;

use crate::entry::CompactionState;

/// Compaction may trail the log by this much running time. That is several times what an outage of the stores, a purge or the
/// division of a large table takes, none of which should refuse any rows.
const MAX_COMPACTION_LAG: Duration = Duration::from_secs(300);
/// Rows of this weight may wait however far behind compaction is. They take a few hundred megabytes of log.
const MIN_WAITING_WEIGHT: usize = 10_000_000;
/// The longest that a snapshot's room is spread over. One that took longer has met an outage, and says nothing of the pace.
const MAX_GIVING_OUT: Duration = Duration::from_secs(30);
/// How finely the past is recorded.
const MARK_EVERY: Duration = Duration::from_secs(1);

/// The rows that have been admitted since the last snapshot.
#[derive(Default)]
pub(crate) struct CompactionLag {
    /// The running time at which each span of about a second began, and the weight of its rows. None is empty.
    spans: VecDeque<(Duration, usize)>,
    waiting_weight: usize,
    /// The weight that may wait, while compaction is too far behind.
    max_weight: Option<usize>,
    /// The room that snapshots have made, and that is yet to be given out.
    withheld_weight: usize,
    /// The running times of the last tick, of the last that made room, and at which all that room has been given out.
    running: Duration,
    made_room_at: Duration,
    given_out_at: Duration,
}

impl CompactionLag {
    /// Records a tick at this `running` time, which admits rows of this `weight` and has this state of `compaction`.
    pub(crate) fn record(&mut self, running: Duration, weight: usize, compaction: &CompactionState) {
        match self.spans.back_mut().filter(|(began, _)| running - *began < MARK_EVERY) {
            Some((_, span_weight)) => *span_weight += weight,
            None => self.spans.extend((weight > 0).then_some((running, weight))),
        }
        self.waiting_weight += weight;
        let left = |at| self.given_out_at.saturating_sub(at).as_millis();
        self.withheld_weight = (self.withheld_weight as u128 * left(running) / left(self.running).max(1)) as usize;
        self.running = running;
        let former_weight = self.waiting_weight;
        while let Some((_, compacted)) = self.spans.pop_front_if(|(began, _)| Some(*began) <= compaction.running) {
            self.waiting_weight -= compacted;
        }
        let is_behind = self.spans.front().is_some_and(|&(began, _)| running - began > MAX_COMPACTION_LAG);
        self.max_weight = is_behind.then(|| self.max_weight.unwrap_or(self.waiting_weight.max(MIN_WAITING_WEIGHT)));
        if self.waiting_weight < former_weight {
            self.withheld_weight += former_weight - self.waiting_weight;
            self.given_out_at = running + (running - self.made_room_at).min(MAX_GIVING_OUT);
            self.made_room_at = running;
        }
        if !is_behind {
            self.withheld_weight = 0;
        }
    }

    /// Whether only light input may be admitted for now.
    pub(crate) fn is_excessive(&self) -> bool {
        self.max_weight.is_some_and(|max_weight| self.waiting_weight + self.withheld_weight >= max_weight)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers rows of this weight each second for an hour, to a log whose compaction takes `speed` a second and publishes
    /// every 10 s of the log. Returns the weight admitted, the most that waited, and the longest stops in seconds,
    /// of the whole hour and of its second half.
    fn run(offered: usize, speed: usize) -> (usize, usize, [usize; 2]) {
        let mut lag = CompactionLag::default();
        let mut compaction = CompactionState::default();
        let mut log = Vec::new();
        let mut compacted_seconds = 0;
        let mut effort = 0;
        let mut max_waiting = 0;
        for second in 0..3600 {
            log.push(if lag.is_excessive() { 0 } else { offered });
            effort += speed;
            while let Some(work) = log.get(compacted_seconds..compacted_seconds + 10).map(|next| next.iter().sum())
                && effort >= work
            {
                effort -= work;
                compacted_seconds += 10;
                compaction.running = Some(Duration::from_secs(compacted_seconds as u64 - 1));
            }
            lag.record(Duration::from_secs(second), log[second as usize], &compaction);
            max_waiting = max_waiting.max(lag.waiting_weight);
        }
        let longest_stop = |from: usize| log[from..].split(|&weight| weight > 0).map(<[usize]>::len).max().unwrap();
        (log.iter().sum(), max_waiting, [0, 1800].map(longest_stop))
    }

    #[test]
    fn input_follows_a_slow_compaction_in_short_stops_and_the_log_stays_bounded() {
        let (admitted, max_waiting, [longest_stop, later_stop]) = run(400_000, 200_000);
        assert!((720_000_000..850_000_000).contains(&admitted), "{admitted}");
        assert!(max_waiting <= 302 * 400_000, "{max_waiting}");
        assert!(longest_stop <= 20 && later_stop <= 10, "{longest_stop}, {later_stop}");
    }

    #[test]
    fn input_is_not_slowed_while_compaction_keeps_up_or_few_rows_wait() {
        assert_eq!(run(400_000, 500_000).2, [0; 2]);
        assert_eq!(run(2000, 0).2, [0; 2]);
    }
}
