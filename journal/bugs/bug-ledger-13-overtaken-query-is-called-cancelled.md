# Shards called a query cancelled that a TRUNCATE had overtaken (open)

**Found by** the tester of transactions (a model).

**How it showed.** 18 of 1,114 queries beside `TRUNCATE` or `ADD CHECK` got `57014`.

**Cause.** Shards learn from the log only that a query has ended, and the gateway did not make a cancelled one again.

**Tried.** If something that the query read was gone, the gateway took that for the reason. That also [ran a cancelled `INSERT` again](bug-sable-04-cancelled-insert-runs-again.md), which is worse, and was undone. The log would have to say why a query ends.

**Test.** `testing/known_issues/found/ledger-13-overtaken-query-is-called-cancelled.py`, which is expected to fail and runs on request.
