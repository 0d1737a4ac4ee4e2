# A page in an order by `numeric` was no longer served by its index

**How it showed.** A role without `LOGIN` was refused a page of a table that it used to get. The page was ordered by an indexed column whose equal values can be written differently, such as a `numeric`.
This was caused by the first fix of [sql-15](bug-sql-15-pages-skip-equal-values.md), and is in no release.

**Cause.** That fix gave such a term of `order` the sort key that `ORDER BY` uses. An index has the stored order, so it no longer served the read. The read then needed a dataflow, which such a role may not start.

**Fix.** The index serves the read again. The lookup reads on past the rows that the two orders may rank otherwise, and sorts what it has read (`crates/gateway/src/page/query.rs`).

**Test.** `pages_are_in_the_order_of_sql_however_equal_values_are_written` in `testing/program/api/lookups.rs`, which checks that no dataflow is started where there is an index.

**Cost.** Such a lookup reads at least 64 rows more than its page. An index serves an order by `jsonb` only where few rows are left.
