# A role without `LOGIN` was refused a lookup while its table was truncated

**How it showed.** A role that may not send SQL read a table by its key while the table was truncated 80 times. Between 7 and 25 of about 6,000 reads got 403, "this token's role may not send SQL".
After the fix of [found-735](bug-found-735-former-catalogs-overran-the-budget.md), between 13 and 56 did.

**Cause.** A lookup whose table has gone is left to a dataflow, which that role may not run. For other roles the dataflow fails, and the read is made again.

**Fix.** A read that is refused is made again if its table has gone from the head of the log (`table` in `crates/gateway/src/http/read.rs`). It then checks the caller's rights anew.
The same case now has no refusal, on one process or on two shards.

**Test.** `a_lookup_that_loses_its_table_is_not_refused_as_a_query` in `testing/program/api/roles.rs`. It failed in six runs of six without the fix.

**Cost.** Such a refusal first reads the head of the log, for which a stale read waits a second at most. Nobody but its author has tried to break this fix.
