# An update brought back rows that a shorter retention had removed

**How it showed.** A transaction updated 1,000 rows, another session shortened the retention so that they were gone, and the
commit brought them back.

**Cause.** A guard noticed only rows and purges, and a change of retention is neither.

**Fix.** The definitions of the tables that a transaction changes or locks must be in force at its stamp, as
[sql-08](bug-sql-08-insert-under-a-former-definition.md) describes. A retention is part of a definition, so the transaction runs
again.

**Test.** `an_update_does_not_bring_back_rows_that_a_shorter_retention_removed` in
`testing/engine/tests/writes/definition_races.rs`.

**Cost.** None.
