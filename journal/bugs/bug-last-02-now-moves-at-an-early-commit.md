# `now()` moves at a script's early commit (open)

**Found by** the tester of the fixes (a model).

**How it showed.** A script inserted rows at `now()`, read, and deleted those before `now()`, which removed its own. PostgreSQL keeps them.

**Cause.** Read and not proved: `commit_early` keeps the local settings, but not the transaction's time.

**Fix.** None has been tried.

**Test.** `last-02` in `testing/known_issues`.
