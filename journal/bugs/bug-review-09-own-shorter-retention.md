# A script acted on the rows that it had just expired

**Found by** the reviewer (a model).

**How it showed.** After `SET (retention = ...)` in the same transaction, `UPDATE` renewed an expired row.

**Cause.** The overlay read the committed table, with no filter for the new retention.

**Fix.** The overlay applies that retention, to the transaction's own rows too, and the statements run again as of their stamp.

**Test.** `statements_see_the_retention_that_their_transaction_has_set` in `testing/engine/tests/writes/expiry.rs`.
