# A lookup that lost both its table and the log was refused as a query

**How it showed.** A role without `LOGIN` read a table by its key. During the read the gateway was cut off from the log, and the table was truncated. The read got 403, "this token's role may not send SQL", which a client does not retry.

**Cause.** The fix of [found-750](bug-found-750-lookup-refused-during-a-truncate.md) reads the head of the log to learn whether the table has gone. If that failed, the refusal stood.

**Fix.** The read fails with the error of reading the head, which is 503 (`is_gone` in `crates/gateway/src/http/read.rs`).

**Test.** The last case of `a_lookup_that_loses_its_table_is_not_refused_as_a_query` in `testing/program/api/intruders.rs`. It failed in four runs of four without the fix.

**Cost.** A read that is rightly refused after it has begun gets 503 too, if the gateway loses the log at that moment. Nobody but its author has tried to break this fix.
