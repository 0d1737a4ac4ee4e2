//! Decides how far apart ticks are: as close as is cheap, and as far apart as the wanted freshness allows.
//!
//! A tick costs every worker something for every operator, however few rows it brings. Its cost is taken to be the time
//! from its commit until the replicas report it as applied, and the next one comes [the later](interval_at), the higher
//! that is. So a lone commit to a small engine gets a tick at once, while a stream under many views gets long ticks.
//!
//! Invariant: a tick comes sooner than [`TICK`] only if every view has completed the one before. So early ticks never
//! queue anywhere, and a view that is slow by itself gets no more of them than it would under a fixed interval.
//!
//! See `journal/the-tick-follows-the-load.md`.

use std::collections::VecDeque;
use std::time::Duration;

use itertools::Itertools;

use crate::TickIndex;

/// The interval between ticks while segments wait, and there is no reason for a shorter or a longer one.
pub const TICK: Duration = Duration::from_millis(50);
/// The longest interval while the replicas keep up. It leaves subscribers the ten `complete` lines a second that they are
/// promised.
pub const LONGEST_TICK: Duration = Duration::from_millis(95);
/// The freshness that is aimed at, unless another is asked for.
pub const USUAL_FRESHNESS: Duration = Duration::from_millis(250);
/// With the syncs of a segment and of a tick, a shorter interval would gain a loop of commits little.
const SHORTEST_TICK: Duration = Duration::from_millis(4);
/// Each view keeps a minute of changes, one for each tick. So ticks never come early under a memory budget of this size,
/// and may come twice as often for twice as much.
const BUDGET_FOR_USUAL_TICKS: usize = 256 << 20;
/// Ticks of this cost may follow each other without a pause. Those that cost n times as much get one part in n of the time.
const FREE_COST: Duration = Duration::from_millis(1);
/// Writers that have announced nothing for this long are waiting for their answers, so a longer tick would gather no more
/// rows. A stream's segments come at least four times in each tick.
const INPUT_PAUSE: Duration = Duration::from_millis(35);
/// How many of the latest ticks the costs are taken from. It is about two seconds of long ticks.
const SAMPLED_TICKS: usize = 21;

/// How the interval between ticks is chosen. All the sequencers of a log should have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TickPolicy {
    /// The interval follows the load, so that 99 rows in 100 are in the views this long after they were sent.
    Freshness(Duration),
    /// The interval is fixed. A cluster with many more workers than cores needs one that is longer than [`LONGEST_TICK`].
    Fixed(Duration),
}

/// Chooses the intervals, from how long the replicas have lately taken over a tick.
pub(crate) struct TickPace {
    policy: TickPolicy,
    shortest: Duration,
    /// Counts the tables and the views that input waits for.
    pub(super) most_views: TickCosts,
    pub(super) all_views: TickCosts,
    /// How long this sequencer's ticks took from their proposal until it read them back.
    commits: TickCosts,
}

/// How long the latest ticks took to be committed, or to be applied by one measure of the replicas' progress.
#[derive(Default)]
pub(super) struct TickCosts {
    /// The first tick that has not been timed.
    next: TickIndex,
    latest: VecDeque<Duration>,
    /// The third decile, which leaves out the ticks that waited for a core.
    low: Duration,
    median: Duration,
    /// The ninth decile.
    high: Duration,
}

impl Default for TickPolicy {
    fn default() -> Self {
        Self::Freshness(USUAL_FRESHNESS)
    }
}

impl TickPolicy {
    /// The interval while segments wait that the last tick held back, or while the cost of a tick is not known.
    pub(crate) fn usual(self) -> Duration {
        match self {
            Self::Freshness(_) => TICK.min(self.idle()),
            Self::Fixed(interval) => interval,
        }
    }

    /// The interval while no segment waits, which is also the longest. Such ticks only move the time of the views.
    pub(crate) fn idle(self) -> Duration {
        match self {
            Self::Freshness(freshness) => LONGEST_TICK.min(freshness / 2),
            Self::Fixed(interval) => interval.max(LONGEST_TICK),
        }
    }
}

impl TickPace {
    pub(super) fn new(policy: TickPolicy) -> Self {
        let [most_views, all_views, commits] = Default::default();
        Self { policy, shortest: SHORTEST_TICK, most_views, all_views, commits }
    }

    /// Records that the tick at `index` was read back from the log this long after it was proposed.
    pub(crate) fn note_committed(&mut self, index: TickIndex, after: Duration) {
        self.commits.note_applied(index + 1, std::iter::once((index, after)));
    }

    pub(crate) fn policy(&self) -> TickPolicy {
        self.policy
    }

    /// Allows no more ticks than suit processes with this memory budget.
    pub(crate) fn fit_to(&mut self, budget_bytes: usize) {
        let shortest = TICK.mul_f64(BUDGET_FOR_USUAL_TICKS as f64 / budget_bytes.max(BUDGET_FOR_USUAL_TICKS) as f64);
        self.shortest = shortest.max(SHORTEST_TICK);
    }

    /// The interval before tick `next`, which has new live rows to admit. The last of them was announced `announced_after`
    /// the tick before. A longer interval than `useful` would save little.
    pub(super) fn for_live_rows(&self, next: TickIndex, announced_after: Duration, useful: Duration) -> Duration {
        let usual = self.policy.usual();
        let TickPolicy::Freshness(freshness) = self.policy else { return usual };
        let is_at_rest = self.all_views.next >= next && !self.all_views.latest.is_empty();
        let early = if is_at_rest { interval_at(self.all_views.low).max(self.shortest) } else { usual };
        let long = interval_at(self.most_views.low).min(useful).min(announced_after + INPUT_PAUSE);
        let interval = if long > usual { long } else { early.min(usual) };
        interval.min(self.longest_within(freshness))
    }

    /// The longest interval that keeps `freshness`. A row may wait for a tick and a quarter, since its writer lingers.
    ///
    /// A quarter of the freshness is left for the ways in and out and for slack, or more if the log is slow. A row is synced
    /// twice, in its segment and in its tick. The first is taken to last as long as the second, which the sequencer can time.
    ///
    /// If the replicas are too slow for that, shorter ticks would only add to their work and queue behind each other.
    fn longest_within(&self, freshness: Duration) -> Duration {
        let TickCosts { median, high, .. } = self.most_views;
        let in_and_out = (freshness / 4).max(2 * self.commits.high + freshness / 10);
        let fresh = freshness.saturating_sub(in_and_out + high) * 4 / 5;
        fresh.max(median * 3 / 2).max(TICK.min(freshness / 4)).min(self.policy.idle())
    }
}

/// The interval that suits ticks of this `cost`: 4 ms for 2 ms, 25 ms for 5 ms, and 100 ms for 10 ms.
fn interval_at(cost: Duration) -> Duration {
    cost.mul_f64(cost.div_duration_f64(FREE_COST))
}

impl TickCosts {
    /// Records that the ticks before `applied` have been applied. `ages` has the index and the age of the latest ticks.
    pub(super) fn note_applied(&mut self, applied: TickIndex, ages: impl Iterator<Item = (TickIndex, Duration)>) {
        let untimed = self.next..applied;
        if untimed.is_empty() {
            return;
        }
        for (index, age) in ages.filter(|(index, _)| untimed.contains(index)) {
            self.next = index + 1;
            self.latest.push_back(age);
        }
        self.latest.drain(..self.latest.len().saturating_sub(SAMPLED_TICKS));
        let sorted = self.latest.iter().copied().sorted().collect_vec();
        let decile = |tenths: usize| sorted.get(sorted.len() * tenths / 10).copied().unwrap_or_default();
        [self.low, self.median, self.high] = [3, 5, 9].map(decile);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEXT: TickIndex = SAMPLED_TICKS as TickIndex;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// A pace under which the ticks have taken these times in turn.
    fn pace(freshness_ms: u64, costs_ms: &[u64]) -> TickPace {
        let mut pace = TickPace::new(TickPolicy::Freshness(ms(freshness_ms)));
        for costs in [&mut pace.most_views, &mut pace.all_views] {
            costs.note_applied(NEXT, (0..).zip(costs_ms.iter().copied().map(ms).cycle()).take(SAMPLED_TICKS));
        }
        pace
    }

    fn for_stream(pace: &TickPace) -> u128 {
        pace.for_live_rows(NEXT, LONGEST_TICK, Duration::MAX).as_millis()
    }

    #[test]
    fn the_interval_follows_the_cost_and_leaves_the_replicas_time_within_the_freshness() {
        assert_eq!([0, 3, 8, 30, 500].map(|cost| for_stream(&pace(250, &[cost]))), [4, 9, 64, 95, 95]);
        assert_eq!(for_stream(&pace(250, &[30, 30, 100])), 70, "the slow ticks must be fresh too");
        assert_eq!(for_stream(&pace(125, &[25, 25, 35])), 47);
        assert_eq!(for_stream(&pace(5000, &[30])), 95);
    }

    #[test]
    fn a_tick_is_not_early_for_a_view_that_is_still_at_work_or_under_a_small_budget() {
        let mut pace = pace(250, &[0]);
        assert_eq!(pace.for_live_rows(NEXT + 1, ms(0), Duration::MAX), TICK);
        pace.fit_to(512 << 20);
        assert_eq!(for_stream(&pace), 25);
    }

    #[test]
    fn a_tick_is_not_long_if_no_more_rows_come_or_it_has_enough() {
        let pace = pace(250, &[30]);
        assert_eq!(pace.for_live_rows(NEXT, ms(5), Duration::MAX), TICK);
        assert_eq!(pace.for_live_rows(NEXT, LONGEST_TICK, ms(20)), TICK);
    }
}
