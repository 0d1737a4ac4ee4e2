# `REPEATABLE READ` failed for rows that it had left out

**Found by** the tester of the fixes (a model), before any release had it.

**How it showed.** A report on young rows got `40001` at its second query, every time.

**Cause.** A scan counted as reading the table's oldest row, whatever its filter.

**Fix.** The filter directly above the table narrows the search.

**Test.** `a_repeatable_read_outlasts_the_rows_that_it_leaves_out` in `testing/engine/tests/writes/expiry.rs`.
