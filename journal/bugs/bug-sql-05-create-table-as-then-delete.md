# `CREATE TABLE AS` followed by `DELETE` lost rows

**How it showed.** While a producer wrote to a table, scripts copied it with `CREATE TABLE AS` and emptied it. Over 40% of the
acknowledged rows ended in no table.

**Cause.** The query ran as a plain `SELECT`, and its rows were recorded as constants. So the source was not in the read set, and
a second run deleted new rows without copying them.

**Fix.** The whole statement is one step of its transaction. It reads as `INSERT ... SELECT` does, and is run again as a whole.

**Test.** `create_table_as_copies_the_rows_that_its_transaction_deletes` in `testing/engine/tests/writes/definition_races.rs`.

**Cost.** None.
