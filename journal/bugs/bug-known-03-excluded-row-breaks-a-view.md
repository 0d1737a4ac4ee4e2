# An inner row of an as-of join broke its view

**Found by** the review of the known issues (a model).

**How it showed.** A division by zero in a shift that no scan asks for failed the query.

**Cause.** Both sides of the join are one union, whose columns were computed for every row.

**Fix.** Now [errors travel with their rows](../errors-that-travel-with-their-rows.md).

**Test.** `a_row_that_nothing_asks_for_does_not_fail` in `testing/engine/tests/writes/excluded_rows.rs`.
