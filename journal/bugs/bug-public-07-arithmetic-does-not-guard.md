# A term with arithmetic did not guard a subquery

**Found by** the tester who began from other systems' public reports (a model).

**How it showed.** `planned - done = 0 OR (subquery) > 5` failed for a row that the first term decides.

**Cause.** Only a term that had no subquery and could not fail was a guard.

**Fix.** Now [errors travel with their rows](../errors-that-travel-with-their-rows.md), so `OR` hides them as it does any other. A term that can fail is a guard too.

**Test.** `a_subquery_fails_only_for_the_rows_that_read_it` in `testing/engine/tests/writes/excluded_rows.rs`.
