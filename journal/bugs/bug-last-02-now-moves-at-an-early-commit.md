# `now()` moves at a script's early commit

**Found by** the tester of the fixes (a model).

**How it showed.** A script inserted rows at `now()`, read, and deleted those before `now()`, which removed its own. PostgreSQL keeps them.

**Cause.** `commit_early` kept the local settings, but not the transaction's time.

**Fix.** The rest of the request keeps that time. Once rows have been committed with it, it no longer moves for a row that has turned late, which gets `too_late`. A query before the first change still has its own `now()`.

**Test.** `now_is_one_time_for_a_request_that_commits_early` in `testing/engine/tests/writes/transaction_time.rs`, which fails without the fix.
