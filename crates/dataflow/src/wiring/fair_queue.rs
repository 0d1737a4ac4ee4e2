//! Divides a worker's time among the operators that have more work than one slice, by the cost of their views.
//!
//! Operators of *cheap* views go before those of *costly* views, which together are sure of only a small share. Within
//! each class, an operator's share is inversely proportional to its cost. That is start-time fair queueing: each turn
//! moves an operator's virtual time on by the turn's length times its cost, and the earliest goes next.
//!
//! Invariant: however many costly views there are, they take no more than [`COSTLY_SHARE`] of the time that cheap views
//! could have used, and one turn. They get no less either, so a backfill ends even on a worker that is never idle.

use std::cell::Cell;
use std::time::Duration;

/// A view is costly if it needs more than this fraction of a worker. A worker can keep only three such views fresh.
const COSTLY_FROM: f64 = 0.25;
/// Cheaper views than this get equal shares, so that an overload slows them alike and input waits for them all.
const MIN_COST: f64 = 0.05;
/// Dearer views than this get equal shares. Otherwise one that is stuck on one time would get less and less.
const MAX_COST: f64 = 8.0;
/// The fraction of the time that costly views get while cheap ones have work too.
const COSTLY_SHARE: f64 = 0.1;

/// The state of the division of one worker's time.
#[derive(Default)]
pub(super) struct FairQueue {
    /// For each class, the virtual time at which its latest turn began.
    virtual_now: [f64; 2],
    /// The seconds that costly views are owed for having waited. It is negative after they have had more.
    owed_to_costly: f64,
}

/// One operator's place in the queue: for each class, the virtual time at which its last turn in that class ended.
#[derive(Default)]
pub(super) struct QueuePlace([Cell<f64>; 2]);

/// The decision to give one operator a turn.
pub(super) struct FairTurn {
    cost: f64,
    /// Whether an operator of the other class could have run instead.
    is_contested: bool,
}

/// Whether a view of this cost is served after the others.
pub(super) fn is_costly(cost: f64) -> bool {
    cost > COSTLY_FROM
}

impl FairQueue {
    /// Chooses one of the `candidates`, each of which has a cost and a place. A tie goes to the first.
    pub(super) fn choose<T>(
        &self,
        candidates: impl Iterator<Item = T>,
        describe: impl Fn(&T) -> (f64, &QueuePlace),
    ) -> Option<(T, FairTurn)> {
        let mut earliest: [Option<(T, f64, f64)>; 2] = [None, None];
        for candidate in candidates {
            let (cost, place) = describe(&candidate);
            let start = self.start_of(place, cost);
            let best = &mut earliest[usize::from(is_costly(cost))];
            if best.as_ref().is_none_or(|&(_, _, best_start)| start < best_start) {
                *best = Some((candidate, cost, start));
            }
        }
        let [cheap, costly] = earliest;
        let is_contested = cheap.is_some() && costly.is_some();
        let (chosen, cost, _) = if self.owed_to_costly > 0.0 { costly.or(cheap) } else { cheap.or(costly) }?;
        Some((chosen, FairTurn { cost, is_contested }))
    }

    /// Records that the operator with this `place` has `worked` during its `turn`.
    pub(super) fn charge(&mut self, place: &QueuePlace, FairTurn { cost, is_contested }: FairTurn, worked: Duration) {
        let class = usize::from(is_costly(cost));
        let seconds = worked.as_secs_f64();
        self.virtual_now[class] = self.start_of(place, cost);
        place.0[class].set(self.virtual_now[class] + seconds * cost.clamp(MIN_COST, MAX_COST));
        if is_contested {
            self.owed_to_costly += seconds * if is_costly(cost) { COSTLY_SHARE - 1.0 } else { COSTLY_SHARE };
        }
    }

    /// The virtual time at which an operator's next turn would begin. Being idle earns it no credit.
    fn start_of(&self, place: &QueuePlace, cost: f64) -> f64 {
        let class = usize::from(is_costly(cost));
        place.0[class].get().max(self.virtual_now[class])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of the time that each of some operators gets, if they have these `costs` and are never idle.
    fn shares(costs: &[f64]) -> Vec<u64> {
        let mut queue = FairQueue::default();
        let operators = Vec::from_iter(costs.iter().map(|&cost| (cost, QueuePlace::default(), Cell::new(0_u64))));
        for _ in 0..100_000 {
            let ((_, place, turns), turn) = queue.choose(operators.iter(), |(cost, place, _)| (*cost, place)).unwrap();
            queue.charge(place, turn, Duration::from_millis(2));
            turns.update(|turns| turns + 1);
        }
        operators.iter().map(|(.., turns)| (turns.get() + 500) / 1000).collect()
    }

    #[test]
    fn costly_views_get_one_share_however_many_they_are() {
        assert_eq!(shares(&[0.1, 50.0]), [90, 10]);
        assert_eq!(shares(&[0.1, 8.0, 50.0, 50.0, 50.0, 5000.0]), [90, 2, 2, 2, 2, 2]);
    }

    #[test]
    fn shares_within_a_class_follow_the_costs() {
        assert_eq!(shares(&[0.001, 0.05, 0.1]), [40, 40, 20]);
        assert_eq!(shares(&[0.5, 2.0]), [80, 20]);
    }
}
