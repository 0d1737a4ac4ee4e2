# A second run failed because a table that it read had a retention

**Found by** a tester of the fixes (a model).

**How it showed.** After the fix of kin-07, 31 of 60 contended updates got `40001`, although nothing was written to that table and nothing expired.

**Cause.** Any retention was taken to have changed the table.

**Fix.** The workers are asked whether a row has expired. A write of an unrelated row to that table still fails such a transaction, since the log knows only of tables. That is **open**, and is the price of not committing other values.

**Tried for the rest.** Where both runs were lookups, a prototype compared the rows that they had probed in the other table, and committed if those were equal. That spared a subquery by a constant key, but no scan.
It also committed a wrong value: with a key that depends on the contended row, the second run missed a row that had been deleted since, and stored 100 where PostgreSQL stores 107. It was dropped.
A sound check needs the keys that were probed, or a second query for each such statement.

**Test.** `a_second_run_commits_beside_a_retention_that_has_expired_nothing` in `testing/engine/tests/writes/isolation.rs`, which fails without the fix.
