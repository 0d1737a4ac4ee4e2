# A statement that was overtaken many times killed the server

**Found by** a tester of the fixes (a model). The fix of ledger-12 had made it easy to reach.

**How it showed.** A query that was slow to bind, beside repeated `ADD COLUMN` or `TRUNCATE` of a namesake in the search path, overflowed the stack after about 25 tries.

**Cause.** A statement was made again by recursion, without a limit. Any change to a namesake counted, though only a new one can hide a table.

**Fix.** It is a loop, which gives `40001` after 100 tries. So does a transaction's second run. A namesake that already existed is ignored.

**Test.** `a_query_that_is_overtaken_again_and_again_is_answered_or_has_a_conflict` in `testing/engine/tests/writes/definition_races.rs`, which aborts without the fix. The original script says OK.
