# Running a transaction again changes what an earlier INSERT ... SELECT wrote

**Found by** the tester of the fixes (a model).

**How it showed.** A bill that was copied at a price of 10 committed with 99, after a rollback to a later savepoint or a conflict.

**Cause.** A second run compares only what the client was told, and not the rows that were written.

**Fix.** If the client has the outcome of a statement that read a table outside the read set, its rows are compared too. If they differ, and such a table may have changed, the answer is `40001`. Comparing all rows would fail `SET n = n + 1` under contention.

**Cost.** A hash of those rows, and more `40001` for copies of busy tables.

**Test.** `a_second_run_does_not_change_what_was_written_from_a_table_that_was_only_read` in `testing/engine/tests/writes/isolation.rs`.
