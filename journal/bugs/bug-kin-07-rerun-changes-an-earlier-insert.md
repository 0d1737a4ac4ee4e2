# Running a transaction again changes what an earlier INSERT ... SELECT wrote

**Found by** the tester of the fixes (a model).

**How it showed.** A bill that was copied at a price of 10 committed with 99, after a rollback to a later savepoint or a conflict.

**Cause.** A second run compares only what the client was told, and not the rows that were written.

**Fix.** None was tried yet. It could compare those rows too, at the cost of more `40001`.

**Test.** `testing/known_issues/found/kin-07-second-run-rewrites-an-earlier-statement.py`, which is expected to fail.
