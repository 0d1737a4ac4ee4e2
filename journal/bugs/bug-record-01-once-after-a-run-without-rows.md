# A script with `once` can run again if its first run changed nothing

**This bug is open.**

**Found by** the tester of the fixes (a model).

**How it showed.** After a restart, a repeated `DELETE` removed rows that had not existed at its first run.

**Cause.** Only a transaction that has something to commit records its identity in the log.

**Test.** Its script in `testing/known_issues`, which is expected to fail.
