# Transactions with savepoints were refused needlessly

**This bug is fixed in part.**

**Found by** a tester of the fixes (a model).

**How it showed.** A transaction of 5 MB ran out of room after others had added seven columns to its table. The fix of kin-07 had caused that.
A serializable transaction that has rolled back a read gets `40001` if it has also read a view of `now()`, or if someone creates an unrelated table.

**Cause.** Savepoints kept the rows of every run. A second run cannot check a read whose statement has been rolled back, and is refused.

**Fix.** A second run takes the savepoints again. The refusals are **open**, and had no attempt: the undone statements, and their errors, would have to be kept and run again. Until now such a `ROLLBACK TO` always failed.

**Test.** `savepoints_do_not_keep_the_rows_of_each_run` in `testing/program/api/intruders.rs`, which fails without the fix. `crux-06` is expected to fail.
