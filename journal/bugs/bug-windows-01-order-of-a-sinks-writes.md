# A sink failed on valid changes to a table that a foreign key refers to

**Found by** the tester of the fixes (a model).

**How it showed.** A row moved to a new parent, or took the unique value of a deleted row, and the sink failed at every retry. So did a table whose key was an identity column.

**Cause.** The fix of connect-06 ran every update before any insert or delete, and set the key's columns too.

**Fix.** Such a table's updates and inserts are one statement, which comes before the deletes. If that order fails, the transaction tries again with the deletes first. Integers of the key are not set. Rows that swap unique values need a `DEFERRABLE` constraint, as in any `UPDATE`.

**Test.** `a_referenced_row_may_get_a_new_parent_or_the_unique_value_of_a_deleted_row` in `testing/program/cluster/postgres/targets.rs`.
