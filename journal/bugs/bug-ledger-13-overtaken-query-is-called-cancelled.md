# Shards called a query cancelled that a TRUNCATE had overtaken

**Found by** the tester of transactions (a model).

**How it showed.** 18 of 1,114 queries beside `TRUNCATE` or `ADD CHECK` got `57014`.

**Cause.** Shards learn from the log only that a query has ended, and the gateway did not make a cancelled one again.

**Fix.** If something that the query reads is gone, the gateway takes that for the reason.

**Test.** `shards_answer_a_query_that_a_truncate_overtakes_but_not_one_that_is_cancelled` in `testing/program/cluster/poison.rs`, which fails without the fix. The original script says OK.
