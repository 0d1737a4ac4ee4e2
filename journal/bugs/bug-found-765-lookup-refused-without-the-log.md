# A lookup that lost both its table and the log was refused as a query

**How it showed.** A role without `LOGIN` read a table by its key. During the read the gateway was cut off from the log, and the table was truncated. The read got 403, "this token's role may not send SQL", which a client does not retry.

**Cause.** The fix of [found-750](bug-found-750-lookup-refused-during-a-truncate.md) reads the head of the log to learn whether the table has gone. If that failed, the refusal stood.

**Fix.** The read fails with the error of reading the head, which is 503 (`is_gone` in `crates/gateway/src/http/read.rs`).

**Test.** The last case of `a_lookup_that_loses_its_table_is_not_refused_as_a_query` in `testing/program/api/intruders.rs`. It failed in four runs of four without the fix.

**Cost.** A read that is rightly refused after it has begun gets 503 too, if the gateway loses the log at that moment.

**Review.** On a cluster, a role without `LOGIN` made over 30,000 fresh and stale lookups through two gateways while its table was truncated again and again, and while the stores, etcd, the sequencers or a gateway were paused for up to 6 s.
Each lookup was answered or got 503, and none was refused as a query. A read that no index serves got 403, or 503 during a pause, and 403 again afterwards. A hidden table and a missing one were refused alike.
These runs do not show that the very moment of the bug was reached, which only the test arranges.
