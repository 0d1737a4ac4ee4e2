# The copy of a partitioned table never changed

**Who found it.** The tester of the connectors (a model).

**How it showed.** It kept its snapshot's rows while the source ran.

**Cause.** Debezium sent the changes to the partitions' own topics.

**Fix.** The shipped configuration has `publish.via.partition.root`.

**Test.** `a_table_follows_a_partitioned_one_through_a_second_snapshot` in `testing/program/cluster/kafka/debezium.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
