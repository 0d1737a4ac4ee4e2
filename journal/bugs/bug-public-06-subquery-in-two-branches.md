# A subquery in two branches lost both guards

**Found by** the tester who began from other systems' public reports (a model).

**How it showed.** A view failed with a division by zero for a row that took neither branch.

**Cause.** The binder kept only what the two paths to the subquery had in common.

**Fix.** It keeps every path. Besides, [errors travel with their rows](../errors-that-travel-with-their-rows.md), so most such subqueries need no guard.

**Test.** `a_subquery_fails_only_for_the_rows_that_read_it` in `testing/engine/tests/writes/excluded_rows.rs`.
