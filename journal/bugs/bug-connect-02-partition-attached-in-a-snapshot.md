# A snapshot had a partition that was attached after it began

**Who found it.** The tester of the connectors (a model).

**How it showed.** The partition's rows were there without the rest of their transaction.

**Cause.** No lock holds off `ATTACH PARTITION`, and `COPY` is planned by the present catalog.

**Fix.** The copy names the partitions of the snapshot by `tableoid`, and checks before and after that the table's name still means it. A second look at the catalog would miss a partition that was detached again.

**Test.** `a_snapshot_leaves_out_a_partition_that_is_attached_meanwhile` in `testing/program/cluster/postgres/changes.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
