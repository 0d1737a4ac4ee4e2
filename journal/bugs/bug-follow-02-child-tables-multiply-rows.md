# A table with children gained a copy of its view at each change

**Who found it.** The tester who followed up others' leads (a model).

**How it showed.** A trigger sent the rows to child tables, where the sink never deleted them.

**Cause.** The sink took for granted that a table holds what is written to it.

**Fix.** A table with children or rules is refused, whenever it gets them. Inserts are counted, and where a trigger runs before each row, the rows are read back before the commit.

**Test.** `a_table_that_would_not_hold_what_is_written_stops_its_sink` in `testing/program/cluster/postgres/targets.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
