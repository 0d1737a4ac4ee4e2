//! Decides when a silent gateway is left for another, long before it is known to have failed. See `journal/hedging.md`.
//!
//! Invariant: beyond its savings, a client leaves early at most once in ten answers and once in ten seconds. So an overload,
//! in which every gateway is slow, gains at most a tenth in requests.

use std::time::{Duration, Instant};

/// Four ticks. A gateway that is well is seldom silent for longer.
const MIN_HEDGE_AFTER: Duration = Duration::from_millis(200);
const MAX_SAVED_HEDGES: f64 = 3.0;
/// The share of a hedge that an answer earns, if it is the first for a second.
const EARNED_BY_ANSWER: f64 = 0.1;

/// What one producer or one subscription has learnt of its waits.
#[derive(Default)]
pub(crate) struct HedgeBudget {
    /// A moving average of the waits, and when the last one ended.
    usual: Option<(Duration, Instant)>,
    spent: f64,
}

impl HedgeBudget {
    /// How long to wait before leaving a gateway, unless no wait is known yet or the budget is spent.
    pub(crate) fn hedge_after(&self) -> Option<Duration> {
        let (usual, _) = self.usual.filter(|_| self.spent + 1.0 <= MAX_SAVED_HEDGES)?;
        Some(MIN_HEDGE_AFTER.max(2 * usual))
    }

    pub(crate) fn spend(&mut self) {
        self.spent += 1.0;
    }

    /// Records an answer that was awaited from `began` until `now`.
    pub(crate) fn note_answer(&mut self, began: Instant, now: Instant) {
        let (usual, last) = self.usual.unwrap_or((now - began, now));
        self.usual = Some(((usual * 7 + (now - began)) / 8, now));
        self.spent = (self.spent - EARNED_BY_ANSWER * (now - last).as_secs_f64().min(1.0)).max(0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of these waits, one after another, end in a hedge.
    fn hedges(waits_ms: impl IntoIterator<Item = u64>) -> usize {
        let mut budget = HedgeBudget::default();
        let mut now = Instant::now();
        let is_hedged = |wait: &Duration| {
            let is_hedged = budget.hedge_after().is_some_and(|hedge_after| *wait > hedge_after);
            if is_hedged {
                budget.spend();
            }
            now += *wait;
            budget.note_answer(now - *wait, now);
            is_hedged
        };
        waits_ms.into_iter().map(Duration::from_millis).filter(is_hedged).count()
    }

    #[test]
    fn rare_stalls_are_all_hedged_and_an_overload_hardly_is() {
        assert_eq!(hedges((1..=3000).map(|n| if n % 300 == 0 { 250 } else { 50 })), 10);
        assert_eq!(hedges([4000; 100]), 0);
        assert_eq!(hedges([[50; 100], [4000; 100]].concat()), 3);
        assert!(hedges((1..=1000).map(|n| if n % 4 == 0 { 9000 } else { 1000 })) <= 103);
    }
}
