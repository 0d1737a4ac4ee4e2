# An expiry that brought in another row went unnoticed

**Found by** the reviewer (a model).

**How it showed.** Outer joins, `OFFSET` and a filter above a `LIMIT` committed with untrue results.

**Cause.** The search assumed that a row which is dropped on the way decides nothing.

**Fix.** All of a query's input sets the deadline, by [the rule that replaced the guess](../transactions-beside-expiry.md).

**Test.** `a_row_counts_whether_it_is_returned_hides_another_or_is_behind_views` in `testing/engine/tests/writes/expiry.rs`.
