# `REPEATABLE READ` failed for old rows that a filter above a join left out

**Found by** the tester of the fixes (a model).

**How it showed.** A report that joined young scans to hubs got `40001` at its second query, every time.

**Cause.** The fix of retry-05 used only a filter that was directly above the table.

**Fix.** Filters are followed down through projections and joins.

**Test.** `a_repeatable_read_outlasts_the_rows_that_it_leaves_out` in `testing/engine/tests/writes/expiry.rs`.
