# A transaction counted its own expired rows

**Found by** the tester of SQL and transactions (a model).

**How it showed.** It stored a count that its view never had, and lost a fresh row to a conflict with one that was never stored.

**Cause.** Its own rows were filtered only if it had altered the retention, and set no deadline.

**Fix.** They expire as committed rows do.

**Test.** `a_transaction_does_not_rely_on_rows_of_its_own_that_have_expired` in `testing/engine/tests/writes/expiry.rs`.
