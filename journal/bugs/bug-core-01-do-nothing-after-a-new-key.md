# `ON CONFLICT DO NOTHING` replaced a row

**Found by** the tester of the core (a model).

**How it showed.** The table gained its primary key before the insert committed.

**Cause.** On a table without a key the statement is kept as plain rows, which were reused for the table with the key.

**Fix.** Rows are reused only for the same key. Otherwise the statement is bound again, or fails with `40001` if the client has seen its count.

**Test.** `do_nothing_replaces_no_row_of_a_table_that_gains_its_key_meanwhile` in `testing/engine/tests/writes/definition_races.rs`.
