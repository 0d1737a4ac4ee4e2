# Running a transaction again changes what an earlier INSERT ... SELECT wrote

**Found by** the tester of the fixes (a model).

**How it showed.** A bill that was copied at a price of 10 committed with 99, after a rollback to a later savepoint or a conflict.
After the first fix, `ROLLBACK TO` got `40001` instead. psycopg ignores that, so the bill was lost and the program saw no exception. The refusal of `ROLLBACK TO` under `SERIALIZABLE` lost rows in the same way.

**Cause.** A second run compared only what the client was told, and not the rows that were written. `ROLLBACK TO` was such a run.

**Fix.** `ROLLBACK TO` [restores a copy](../savepoints-are-copies.md) at every isolation level, and runs nothing. Describing it, or `RELEASE`, `CLOSE` or `DEALLOCATE`, no longer starts a second run either.

At a conflict, if the client has the outcome of a statement that read a table outside the read set, its rows are compared too. If they differ, and such a table may have changed, the answer is `40001`. Comparing all rows would fail `SET n = n + 1` under contention.

**Cost.** A hash of those rows, and more `40001` for copies of busy tables.

**Test.** `testing/engine/tests/writes/savepoints.rs` and `test_a_nested_rollback_does_not_lose_the_outer_rows` in the psycopg suite, which fail on 3de72194.
`a_second_run_does_not_change_what_was_written_from_a_table_that_was_only_read` in `isolation.rs` fails without the comparison. The original script says OK.
