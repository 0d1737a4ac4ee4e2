# A write read a table that a swap had retired

**Found by** the tester of transactions (a model).

**How it showed.** `DELETE FROM orders WHERE customer NOT IN (SELECT id FROM customers)` removed every order in 13 of 40 reloads of `customers`.

**Cause.** A statement is bound at one time and answered at a later one. Only queries checked that their names still held then.

**Fix.** Writes and `CREATE TABLE AS` check too, including their targets. A name that has come to mean nothing counts as changed, and so does a namesake that appears in the search path.

**Test.** `a_statement_that_a_migration_overtakes_sees_all_of_it_or_nothing` in `testing/engine/tests/writes/definition_races.rs`, which fails on 3de72194. The original script says OK, also for a cluster.
