//! Distinguishes a view that is slow because its tables are large from one that will never finish.
//!
//! A view does not advance while it backfills or works through one wide change, and nor does an ad-hoc query until it
//! answers. Meanwhile no checkpoint is taken, unless it backfills in slices, so the log cannot be trimmed. On a machine that may be busy, no timeout can
//! tell the two cases apart. So the measure is work: how many rows the view's operators have taken in since it last
//! advanced, for each row that its tables hold.

use std::collections::HashMap;
use std::time::Duration;

use deltaflow_ir::NodeId;

use super::footprint::Footprint;

/// Any view may stall for this long, however much work it does.
const GRACE: Duration = Duration::from_secs(45);
/// After the grace period, a view is stopped once one of its operators has taken in this many times the rows of its
/// tables.
const MAX_FAN_OUT: usize = 1000;

/// The work that a view has done towards its next complete time.
pub(super) struct Stall {
    /// The rows that all the view's operators have taken in.
    absorbed: usize,
    absorbed_by_busiest: usize,
    table_rows: usize,
    taken: Duration,
}

/// The total of rows that a backfilling view has taken in. It is summed here because a [`Stall`] stops counting an
/// operator's rows once that operator has finished.
#[derive(Clone, Copy, Default)]
pub(super) struct BackfillProgress {
    pub(super) rows: usize,
    last_absorbed: usize,
}

impl Stall {
    pub(super) fn of(
        footprint: &Footprint,
        rows: &HashMap<NodeId, usize>,
        absorbed: &HashMap<NodeId, usize>,
        taken: Duration,
    ) -> Self {
        let brought = |source| rows.get(source).into_iter().chain(absorbed.get(source));
        let table_rows = footprint.sources.iter().flat_map(brought).sum();
        let absorbed = || footprint.nodes.iter().filter_map(|node| absorbed.get(node).copied());
        Self { absorbed: absorbed().sum(), absorbed_by_busiest: absorbed().max().unwrap_or(0), table_rows, taken }
    }

    /// Counts the `rows` that have left the view's last operator, which no other operator takes in.
    pub(super) fn with_output(self, rows: usize) -> Self {
        Self { absorbed_by_busiest: self.absorbed_by_busiest.max(rows), ..self }
    }

    /// Takes the tables to be as large as they have been at any time during the stall, which `most_rows` records. After
    /// an outage all their rows may expire at once, and a view is still retracting those when the tables are empty.
    pub(super) fn with_peak_table_rows(self, most_rows: &mut usize) -> Self {
        *most_rows = self.table_rows.max(*most_rows);
        Self { table_rows: *most_rows, ..self }
    }

    /// The reason to stop the view, if there is one.
    pub(super) fn over_budget(&self) -> Option<String> {
        let Self { absorbed_by_busiest: made, table_rows, taken, .. } = *self;
        (taken > GRACE && made / MAX_FAN_OUT > table_rows.max(MAX_FAN_OUT)).then(|| {
            format!(
                "it has made {made} rows out of its tables' {table_rows}, and has still not finished. \
                 Look for a join that lacks a condition, or a recursion or a series that lacks a bound"
            )
        })
    }
}

impl BackfillProgress {
    pub(super) fn after(self, stall: &Stall) -> Self {
        Self { rows: self.rows + stall.absorbed.saturating_sub(self.last_absorbed), last_absorbed: stall.absorbed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_over(table_rows: usize, made: usize, seconds: u64) -> bool {
        let taken = Duration::from_secs(seconds);
        Stall { absorbed: made, absorbed_by_busiest: made, table_rows, taken }.over_budget().is_some()
    }

    #[test]
    fn a_view_is_over_budget_for_its_fan_out_and_never_for_its_tables_size_or_a_slow_machine() {
        assert!(is_over(4_000, 100_000_000, 60));
        assert!(!is_over(4_000, 100_000_000, 10));
        assert!(!is_over(1_000_000_000, 20_000_000_000, 86_400));
        assert!(!is_over(0, 100, 86_400));
    }

    #[test]
    fn a_view_that_retracts_rows_which_have_expired_is_not_over_budget() {
        let stall =
            |table_rows, made| Stall { absorbed: made, absorbed_by_busiest: made, table_rows, taken: 2 * GRACE };
        let mut most_rows = 0;
        stall(90_000_000, 0).with_peak_table_rows(&mut most_rows);
        assert_eq!(stall(0, 88_000_000).with_peak_table_rows(&mut most_rows).over_budget(), None);
    }

    #[test]
    fn the_rows_that_leave_the_last_operator_count_too() {
        let stall = Stall { absorbed: 0, absorbed_by_busiest: 0, table_rows: 4_000, taken: Duration::from_secs(60) };
        assert!(stall.with_output(100_000_000).over_budget().is_some());
    }
}
