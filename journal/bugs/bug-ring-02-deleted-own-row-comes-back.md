# A longer retention brought back a transaction's own expired row

**Found by** the tester of the fixes (a model).

**How it showed.** The transaction inserted an old row, deleted every row and lengthened the retention. The row was committed.

**Cause.** The fix of ledger-04 hid such a row but kept it among the changes.

**Fix.** That alteration is refused once the transaction has read.

**Test.** `a_transaction_cannot_bring_back_the_rows_that_its_retention_has_hidden` in `testing/engine/tests/writes/expiry.rs`.
