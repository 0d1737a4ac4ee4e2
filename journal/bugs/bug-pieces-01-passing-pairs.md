# Pairs that exist at no time stopped a view

**How it showed.** One `UPDATE` of three rows stopped a search for gaps with `generate_series(min, max)`, and an update of 150,000 rows
stopped a self-join that was empty before and after. Both were suspended after 45 s.

**Cause.** A join paired each left row that was leaving with each right row that was arriving, once with each sign. Its readers worked on
those pairs in full before anything cancelled them. A sum, a top-k or a percentile that took a wide time in parts likewise emitted the
values that it had between the parts.

**Fix.** A join takes all its left changes first. It pairs the rows that leave with the right input as it was, those that arrive with it as
it is, and only those that stay with its changes (`crates/dataflow/src/operators/departures.rs`). Sums, rankings and percentiles add up
their output over the parts of a time before they pass it on (`crates/dataflow/src/operators/net_output.rs`).

**Test.** `a_join_never_pairs_a_row_that_leaves_with_one_that_arrives` and `a_series_never_runs_between_bounds_that_hold_at_no_time` in
`testing/engine/tests/wide_ticks.rs`.

**Cost.** A left row that leaves under a key whose right side changes at the same time is stored until the end of that time, and looked up
apart from its replacement. In a tick of several parts that holds for every left row that leaves, and the output of an aggregate is sorted,
on disk if it is large.
