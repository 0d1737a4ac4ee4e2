# A role without `LOGIN` was refused a lookup while its table was truncated

**How it showed.** A role that may not send SQL read a table by its key while the table was truncated 80 times. Between 7 and 25 of about 6,000 reads got 403, "this token's role may not send SQL".
After the fix of [found-735](bug-found-735-former-catalogs-overran-the-budget.md), between 13 and 56 did.

**Cause.** A lookup whose table has gone is left to a dataflow, which that role may not run. For other roles the dataflow fails, and the read is made again.

**Fix.** A read that is refused is made again if its table has gone from the head of the log (`table` in `crates/gateway/src/http/read.rs`). It then checks the caller's rights anew.
The same case now has no refusal, on one process or on two shards.

**Test.** `a_lookup_that_loses_its_table_is_not_refused_as_a_query` in `testing/program/api/intruders.rs`. It holds a read after its table has been found, and releases it once the workers have
ended the table's index. It failed in 20 runs of 20 without the fix.

**Cost.** Such a refusal first reads the head of the log, for which a stale read waits a second at most.

**Review.** On a cluster, a role without `LOGIN` made fresh and stale reads through two gateways while its table was truncated, swapped, or replaced by one that the role
may not read, and while a gateway, the stores, etcd or the workers were paused. No lookup was refused as a query, no read took more than four seconds, and none gave a row beyond
the grant. A hidden table and a missing one got the same refusal. A table's read takes no `as_of`. One case remained, which is [found-765](bug-found-765-lookup-refused-without-the-log.md).
The first test raced its reads against `DROP TABLE` and measured time. It passed 225 runs on one busy core, 59 of them with random pauses, but was replaced by one that does neither.
That passed 360 such runs, 135 of them with pauses of up to 5.5 seconds.
