# Two `CREATE TABLE IF NOT EXISTS ... AS` filled one table twice

**How it showed.** Two clients sent the statement at once, both succeeded, and the table had every row twice.

**Cause.** The definition was bound again and found nothing to do, but its rows were a separate step.

**Fix.** The statement is one step, as [sql-05](bug-sql-05-create-table-as-then-delete.md) describes, and relies on its table's
name being free. If another takes the name, the step runs again and adds no rows.

**Test.** `create_table_if_not_exists_as_does_not_fill_a_table_that_another_created` in
`testing/engine/tests/writes/definition_races.rs`.

**Cost.** None.
