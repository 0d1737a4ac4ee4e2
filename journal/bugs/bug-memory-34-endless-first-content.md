# An endless new view or query was never stopped

**How it showed.** A new view, or a query, that filtered a series of 10^15 numbers ran on without end. The same view was suspended after 45
s if it had been created before its row.

**Cause.** A backfill runs the joins, series and filters that it reads through by itself. Work was counted only where an operator took rows
in, and the filter let none through.

**Fix.** A backfill counts the rows that each of its joins and series makes. Until it ends, the largest count is reported as the work of the
node that it is for.

**Test.** `the_rows_that_a_first_content_makes_count_as_its_work` in `testing/crates/dataflow/engine/first_content.rs`.

**Cost.** None.
