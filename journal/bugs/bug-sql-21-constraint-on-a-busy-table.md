# A constraint could not be added to a table that was being written

**How it showed.** `ALTER TABLE ... ADD CHECK`, sent by itself, failed with `40001` nine times out of ten.

**Cause.** The rows of its inner query counted as an answer that the client had seen, so a second run had to find the same rows.

**Fix.** The statement is one step, whose outcome is its command tag. See [sql-05](bug-sql-05-create-table-as-then-delete.md).

**Test.** `a_constraint_is_added_to_a_table_that_is_being_written` in `testing/engine/tests/writes/definition_races.rs`.

**Cost.** None.
