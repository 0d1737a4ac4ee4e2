//! Finds the operators that will plainly need longer for a heavy tick than any view is allowed.
//!
//! A view counts as stuck on a tick only after a time that grows with the tick's rows, which is up to 10 s. Two careless views
//! would hold back all input, and a replay, for that long. But an operator shows its cost with the first rows that it takes.
//!
//! Invariant: an operator is judged by its work and not by the clock, and only while it is partway through many rows.

use std::time::Duration;

use super::overload::MAX_WORK_PER_WEIGHT;

/// The work that an operator may do beyond what its rows allow, which covers reading its state from the disk.
const SPARE_WORK: Duration = Duration::from_millis(100);

/// What one operator has done on all of a shard's threads.
#[derive(Clone, Copy, Default)]
pub struct OperatorReading {
    /// The time that has been spent in it.
    pub work: Duration,
    /// The rows that it has worked on.
    pub rows: u64,
    /// Whether it is partway through a tick that brings it many rows.
    pub has_backlog: bool,
}

impl OperatorReading {
    /// Whether the rows that the operator has taken since `before` cost more than an affordable view's may in all its operators.
    /// A row of its tables has this `row_weight`.
    pub fn is_costly_since(self, before: Self, row_weight: f64) -> bool {
        let weight = self.rows.saturating_sub(before.rows) as f64 * row_weight;
        let allowed = SPARE_WORK + MAX_WORK_PER_WEIGHT.mul_f64(weight);
        self.has_backlog && weight > 0.0 && self.work.saturating_sub(before.work) > allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operator_is_costly_by_the_weight_of_its_latest_rows_while_more_wait() {
        let before = OperatorReading { work: Duration::from_secs(100), rows: 1_000, has_backlog: false };
        let is_costly = |rows: u64, row_weight, has_backlog| {
            let now = OperatorReading { work: Duration::from_secs(101), rows: before.rows + rows, has_backlog };
            now.is_costly_since(before, row_weight)
        };
        assert!(is_costly(4_000, 1.0, true));
        assert!(!is_costly(40_000, 1.0, true));
        assert!(!is_costly(4_000, 10.0, true), "its rows are wide");
        assert!(!is_costly(4_000, 1.0, false), "it is nearly done");
    }
}
