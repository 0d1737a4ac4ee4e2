//! Slows input to the speed of compaction, as a last resort, so that the log cannot grow without bound.
//!
//! To stop input until compaction had caught up would stop it for minutes. So once compaction is too far behind, the rows that
//! wait for it are kept at what they then were, and each snapshot makes room for as many as it has compacted. That room is
//! given out evenly, over as long as the snapshot took.
//!
//! Backlogs are limited in this way minutes before live rows are, and what they have left waiting does not count against those.
//!
//! Invariant: this follows from the ticks since the last snapshot alone, so a sequencer that takes over knows it too.

use std::collections::VecDeque;
use std::time::Duration;

use crate::entry::CompactionState;

/// Compaction may trail the log by this much running time. That is several times what an outage of the stores, a purge or the
/// division of a large table takes, none of which should refuse any rows.
const MAX_COMPACTION_LAG: Duration = Duration::from_secs(300);
/// Backlogs are held back from this lag on. It is three times the usual lag, and a backlog can wait.
const MAX_LAG_FOR_BACKLOGS: Duration = Duration::from_secs(60);
/// Rows of this weight may wait however far behind compaction is. They take a few hundred megabytes of log.
const MIN_WAITING_WEIGHT: usize = 10_000_000;
/// The longest that a snapshot's room is spread over. One that took longer has met an outage, and says nothing of the pace.
const MAX_GIVING_OUT: Duration = Duration::from_secs(30);
/// How finely the past is recorded.
const MARK_EVERY: Duration = Duration::from_secs(1);

/// The rows that have been admitted since the last snapshot.
#[derive(Default)]
pub(crate) struct CompactionLag {
    /// The spans of about a second that have rows, oldest first.
    spans: VecDeque<AdmittedSpan>,
    waiting_weight: usize,
    /// The weight that may wait, while compaction is too far behind.
    max_weight: Option<usize>,
    /// The weight at which backlogs are held back, while compaction is too far behind for them.
    max_weight_for_backlogs: Option<usize>,
    /// The room that snapshots have made, and that is yet to be given out.
    withheld_weight: usize,
    /// The running times of the last tick, of the last that made room, and at which all that room has been given out.
    running: Duration,
    made_room_at: Duration,
    given_out_at: Duration,
}

struct AdmittedSpan {
    /// The running time of its first tick.
    began: Duration,
    weight: usize,
    /// The part of that weight which came as backlogs.
    backlog_weight: usize,
}

impl CompactionLag {
    /// Records a tick at this `running` time and with this state of `compaction`. It admits rows of this `weight`, which
    /// includes the `backlog_weight`.
    pub(crate) fn record(
        &mut self,
        running: Duration,
        weight: usize,
        backlog_weight: usize,
        compaction: &CompactionState,
    ) {
        match self.spans.back_mut().filter(|span| running - span.began < MARK_EVERY) {
            Some(span) => {
                span.weight += weight;
                span.backlog_weight += backlog_weight;
            }
            None => self.spans.extend((weight > 0).then_some(AdmittedSpan { began: running, weight, backlog_weight })),
        }
        self.waiting_weight += weight;
        let left = |at| self.given_out_at.saturating_sub(at).as_millis();
        self.withheld_weight = (self.withheld_weight as u128 * left(running) / left(self.running).max(1)) as usize;
        self.running = running;
        let former_weight = self.waiting_weight;
        while let Some(compacted) = self.spans.pop_front_if(|span| Some(span.began) <= compaction.running) {
            self.waiting_weight -= compacted.weight;
        }
        let lag = self.spans.front().map_or(Duration::ZERO, |oldest| running - oldest.began);
        let limit = self.waiting_weight.max(MIN_WAITING_WEIGHT);
        let with_room_of_backlogs = || limit + self.spans.iter().map(|span| span.backlog_weight).sum::<usize>();
        self.max_weight = (lag > MAX_COMPACTION_LAG).then(|| self.max_weight.unwrap_or_else(with_room_of_backlogs));
        let is_behind = lag > MAX_LAG_FOR_BACKLOGS;
        self.max_weight_for_backlogs = is_behind.then(|| self.max_weight_for_backlogs.unwrap_or(limit));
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
        self.has_reached(self.max_weight)
    }

    /// Whether no backlog may be admitted for now.
    pub(crate) fn holds_backlogs(&self) -> bool {
        self.has_reached(self.max_weight_for_backlogs)
    }

    fn has_reached(&self, max_weight: Option<usize>) -> bool {
        max_weight.is_some_and(|max_weight| self.waiting_weight + self.withheld_weight >= max_weight)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers rows of this weight each second for an hour, to a log whose compaction takes `speed` a second and publishes
    /// every 10 s of the log. Returns the weight admitted, the most that waited, and the longest stops in seconds,
    /// of the whole hour and of its second half.
    fn run(offered: usize, speed: usize) -> (usize, usize, [usize; 2]) {
        run_beside_backlogs(offered, 0, speed)
    }

    /// The same, while backlogs of this weight are offered each second too. Only live rows can be said to stop.
    fn run_beside_backlogs(offered: usize, backlog: usize, speed: usize) -> (usize, usize, [usize; 2]) {
        let mut live = Vec::new();
        let mut lag = CompactionLag::default();
        let mut compaction = CompactionState::default();
        let mut log = Vec::new();
        let mut compacted_seconds = 0;
        let mut effort = 0;
        let mut max_waiting = 0;
        for second in 0..3600 {
            let backlog = if lag.is_excessive() || lag.holds_backlogs() { 0 } else { backlog };
            live.push(if lag.is_excessive() { 0 } else { offered });
            log.push(live[second as usize] + backlog);
            effort += speed;
            while let Some(work) = log.get(compacted_seconds..compacted_seconds + 10).map(|next| next.iter().sum())
                && effort >= work
            {
                effort -= work;
                compacted_seconds += 10;
                compaction.running = Some(Duration::from_secs(compacted_seconds as u64 - 1));
            }
            lag.record(Duration::from_secs(second), log[second as usize], backlog, &compaction);
            max_waiting = max_waiting.max(lag.waiting_weight);
        }
        let longest_stop = |from: usize| live[from..].split(|&weight| weight > 0).map(<[usize]>::len).max().unwrap();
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
    fn backlogs_that_outrun_compaction_are_held_back_and_live_rows_never_are() {
        for backlog in [1_000_000, 3_000_000, 10_000_000] {
            let (admitted, max_waiting, stops) = run_beside_backlogs(400_000, backlog, 1_000_000);
            assert_eq!(stops, [0; 2], "{backlog}");
            assert!(
                admitted >= 3400 * 1_000_000 && max_waiting <= 250 * (backlog + 400_000),
                "{admitted}, {max_waiting}"
            );
        }
    }

    #[test]
    fn input_is_not_slowed_while_compaction_keeps_up_or_few_rows_wait() {
        assert_eq!(run(400_000, 500_000).2, [0; 2]);
        assert_eq!(run(2000, 0).2, [0; 2]);
    }
}
