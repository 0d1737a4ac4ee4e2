# Rows that were deleted before Debezium's second snapshot stayed

**Who found it.** The tester of the connectors (a model).

**How it showed.** The table had 10 rows more than PostgreSQL, for good.

**Cause.** Each read was a plain upsert, and Debezium streams only from its latest snapshot.

**Fix.** When a snapshot ends, the rows that it lacks are deleted. See [the design](../following-debezium.md).

**Test.** `a_table_follows_the_snapshots_and_the_order_of_its_events` in `testing/program/cluster/kafka/history.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
