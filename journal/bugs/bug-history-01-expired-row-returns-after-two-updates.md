# A second update brought back an expired row

**Found by** the tester of histories (a model).

**How it showed.** A transaction updated 20 rows, the first expired, and a second update renewed it.

**Cause.** Rows that expire in a stream set no deadline, and the second statement took the row for the transaction's own.

**Fix.** Every row that is read sets a deadline, by [the rule that replaced the guess](../transactions-beside-expiry.md).

**Test.** `a_result_that_an_expiry_has_made_untrue_is_not_committed` in `testing/engine/tests/writes/expiry.rs`.
