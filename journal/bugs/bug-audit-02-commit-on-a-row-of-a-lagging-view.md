# A serializable transaction committed on an expired row that a view still showed

**Found by** the tester of the core (a model).

**How it showed.** On two shards, 13 of 1,067 transactions committed after the row that they had read through a view had expired. The history checker met it once in 642.

**Cause.** The search for expiring rows and the read were each only required to be as recent as the statement. The search could come after the expiry, and the view's answer before it.

**Fix.** A read is now no earlier than its transaction's latest search, so it may wait a tick longer for its view.

**Test.** `a_transaction_does_not_commit_on_an_expired_row_that_a_lagging_view_still_has` in `testing/engine/tests/writes/expiry.rs`. The race is widened but not forced: without the fix 3 rounds of 8 failed, so the test makes eight.
