# Views were suspended for rows that they excluded

**How it showed.** Views that shared a plan were suspended, or stalled, by a long list, a long series, a long text or a large `LIMIT` that
belonged to no view or to a sibling.

**Cause.** A shared plan works on every value of its parameters and up to its loosest threshold, and the limits on work and memory apply to
all its views.

**Fix.** A plan is shared only if each node whose cost has no bound is also in the plan that each view would have alone
(`crates/plan/src/isolation.rs`). Those are lists, series, window functions, clocks, recursions, band joins, joins of many rows with many,
regular expressions, and limits above 10,000. A regular expression is not computed once for several queries if they filter their rows.

**Test.** `work_without_a_bound_is_done_only_for_the_rows_of_a_view` in `testing/crates/plan/plans/isolation.rs`.

**Cost.** Such views no longer share a plan, so their work grows with their number.
