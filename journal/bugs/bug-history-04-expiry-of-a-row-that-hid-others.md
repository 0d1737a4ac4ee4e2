# A serializable read missed the expiry of a row that it did not return

**Found by** the tester of histories (a model).

**How it showed.** Reads with `LEFT JOIN ... IS NULL` and with `OFFSET` were untrue at their stamp.

**Cause.** Only the rows that came out of the filters and limits set a deadline.

**Fix.** All of a query's input does, by [the rule that replaced the guess](../transactions-beside-expiry.md).

**Test.** `a_row_counts_whether_it_is_returned_hides_another_or_is_behind_views` in `testing/engine/tests/writes/expiry.rs`.
