# An `INSERT` beside a `TRUNCATE` is told that its table was dropped

**Found by** the tester of the fixes (a model).

**How it showed.** `INSERT ... SELECT` got `42P01` in 36 tries of 346, where 3de72194 gave only `40001` or success. Nothing was lost.

**Cause.** A transaction keeps the first definition that it relied on for each name. A statement that a `TRUNCATE` overtook was bound again, and wrote to the table's successor, while the first attempt's definition stayed.
The commit therefore carried no definition of the table that it wrote to. The writer looked that table up by its id, and failed if a second `TRUNCATE` had replaced it too. Two statements of one transaction could do the same.

**Fix.** Such a commit is outdated whatever the log says, so its statements run again at once.

**Test.** `a_write_between_two_truncates_is_not_told_that_its_table_was_dropped` in `testing/engine/tests/writes/definition_races.rs`, which needs no race.
