# A failed `CREATE TABLE AS` committed what came before it

**How it showed.** `DROP TABLE s; CREATE TABLE s AS ...` failed on a division by zero, and `s` was gone.

**Cause.** The query ran as a plain `SELECT`, at which a request commits early.

**Fix.** The statement is one step, which reads as a write does. See [sql-05](bug-sql-05-create-table-as-then-delete.md).

**Test.** `a_create_table_as_that_fails_commits_nothing_before_it` in `testing/engine/tests/writes/definition_races.rs`.

**Cost.** None.
