# A change to a row deleted the rows that referred to it

**Who found it.** The tester of the connectors (a model).

**How it showed.** With `ON DELETE CASCADE`, a new count for a hub took its routes away.

**Cause.** A change was written as a delete and an insert.

**Fix.** A row that such a key refers to is updated, in a reload too, and tables are written in the order of their keys. A true delete may still cascade. So where a table has triggers, the sink compares PostgreSQL's counts of the transaction's writes to every sink's table with its own, and fails if there are more. That takes three more queries for each such transaction.

**Test.** `a_change_to_a_row_sets_off_no_foreign_key` in `testing/program/cluster/postgres/targets.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
