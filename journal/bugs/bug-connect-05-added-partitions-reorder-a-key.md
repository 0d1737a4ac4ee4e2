# Old versions of rows won after a topic gained partitions

**Who found it.** The tester of the connectors (a model).

**How it showed.** 3,650 of 5,000 rows were wrong after a backlog.

**Cause.** Partitions were applied as they arrived.

**Fix.** They are merged by timestamp for every table that takes deletes, whatever the format. For events from PostgreSQL, the versions of a key also settle ties.

**Test.** `a_table_follows_the_snapshots_and_the_order_of_its_events` in `testing/program/cluster/kafka/history.rs`. It was seen to fail with this fix taken out.
