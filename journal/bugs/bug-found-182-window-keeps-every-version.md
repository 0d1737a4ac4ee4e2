# A new window or ranking gathered every version of a busy row

**How it showed.** A view with a window frame that reaches the end of its partition, or with `row_number() <= 10000`, was suspended as too much at
once during its backfill, while one group of 1 MB was being replaced again and again.

**Cause.** It is that of [state-04](bug-state-04-list-keeps-every-version.md), whose fix covered only lists. A sliced backfill held back all
retractions until its last slice, and let the additions through.

**Fix.** These operators cannot take a retraction before its addition, so they keep their gate. That gate now records the additions too, and lets
a retraction through at once if its addition has passed. So the operator has at most the present rows and those that the backfill began with.
A top-k of one row, or of rows that leave only by expiring, has the cheaper gate as before.

**Test.** `a_ranking_or_a_window_that_is_backfilled_in_slices_does_not_gather_the_versions_of_a_busy_row` in `testing/engine/tests/wide_ticks.rs`.

**Cost.** Until its backfill ends, such an operator's input is stored a second time, and each change is looked up there. With 1.5 million narrow
rows, a backfill took 2.7 and 3.7 s instead of 2.9 and 3.3 s, in one run each on a busy machine. It was not measured with state that has spilled.
