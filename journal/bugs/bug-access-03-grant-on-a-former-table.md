# A role wrote to a renamed table on which it had no grant

**How it showed.** An open transaction or `COPY` overwrote a table that had been renamed, because the role had a grant on a new
table with the old name.

**Cause.** Rights were checked by name in the latest catalog, and rows were written by id in the transaction's own.

**Fix.** Rows are applied only while their table still has the name that they were bound by, as
[sql-08](bug-sql-08-insert-under-a-former-definition.md) describes. So the name whose rights are checked is that of the table that
is written.

**Test.** `a_grant_on_a_name_gives_no_right_to_the_table_that_had_it_before` in `testing/program/api/intruders.rs`.
`rows_go_to_the_table_that_has_the_name_at_the_commit` in `testing/engine/tests/writes/definition_races.rs`.

**Cost.** None.
