# A cancelled `INSERT` ran again and committed

**Found by** the tester of the fixes (a model).

**How it showed.** On two shards, after the script `CANCEL QUERY id; TRUNCATE staging`. No release has this bug.

**Cause.** The fix of [ledger-13](bug-ledger-13-overtaken-query-is-called-cancelled.md) guessed why a query had ended.

**Fix.** That fix is undone.

**Test.** None of its own. The tester's script passes.
