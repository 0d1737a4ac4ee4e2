# A `DELETE` missed rows that a retention had only hidden

**Found by** the tester of SQL and transactions (a model).

**How it showed.** A transaction shortened a retention, deleted rows and set it back. The old rows stayed.

**Cause.** Statements see each retention that the transaction sets, but only the last is committed.

**Fix.** A transaction that has read cannot lengthen a retention that it has shortened.

**Test.** `a_transaction_cannot_bring_back_the_rows_that_its_retention_has_hidden` in `testing/engine/tests/writes/expiry.rs`.
