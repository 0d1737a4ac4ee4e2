# A query saw a migration's rows through the former columns

**Found by** the tester of transactions (a model), with a checker of histories.

**How it showed.** A sum that was 30 at every time was null beside `ADD COLUMN`, `UPDATE` and `RENAME COLUMN` in one transaction.

**Cause.** The check of a read's names compared only ids, which those changes keep.

**Fix.** It compares the columns too.

**Cost.** A statement that a change of its table's columns overtakes is made again.

**Test.** `a_statement_that_a_migration_overtakes_sees_all_of_it_or_nothing` in `testing/engine/tests/writes/definition_races.rs`, which fails on 3de72194. The original script says OK, also for a cluster.
