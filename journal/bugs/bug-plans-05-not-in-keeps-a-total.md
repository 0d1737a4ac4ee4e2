# NOT IN kept the total of a ROLLUP

**How it showed.** `HAVING coalesce(region, '?') NOT IN (subquery)` was true for the total of a `ROLLUP` by that expression, where the key
is null.

**Cause.** `IN` leaves out its test for null if its operand cannot be null. With grouping sets every column counted as nullable, but an
expression such as `coalesce` did not, although it is later replaced by a key.

**Fix.** In a query with grouping sets, `IN`, `ANY` and `ALL` of a subquery always test their operands for null
(`crates/sql/src/bind/subquery.rs`).

**Test.** "A key is null in the row of the total" in `testing/engine/stories/grouping_sets.story`.

**Cost.** None.
