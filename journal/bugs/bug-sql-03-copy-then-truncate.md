# Copying a table and then truncating or dropping it lost rows

**How it showed.** A transaction copied a table and truncated it, dropped it, or swapped the copy in. A batch that was
acknowledged before the commit was in neither table.

**Cause.** Only statements that change rows made a table a target of the transaction, so the read was not guarded.

**Fix.** To truncate, drop or rename a table, or to alter its retention, now makes it a target too. The read set knows tables by
their committed ids, so no chain of renames hides one.

**Test.** `a_table_that_was_copied_is_not_emptied_of_rows_that_came_later` in `testing/engine/tests/writes/definition_races.rs`.

**Cost.** Such a transaction may now take a lease, or be refused with `40001`.
