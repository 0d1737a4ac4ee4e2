# `TRUNCATE` during a load doubled rows

**Found by** the tester of the clients (a model).

**How it showed.** Both runs succeeded, and 40,000 rows were there twice.

**Cause.** Batches went to the table's name, under names made from the old table.

**Fix.** Each batch names the table's origin, and the gateway refuses it for any other.

**Test.** `a_batch_of_a_load_does_not_reach_a_table_that_was_truncated_since` in `testing/program/api/reloads.rs`. It was seen to fail with this fix taken out.
