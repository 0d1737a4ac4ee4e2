# A snapshot of one row deleted nothing

**Who found it.** The tester of the connectors (a model).

**How it showed.** The other rows stayed until the table next changed.

**Cause.** The only row of the first table is marked as the first, and no row as the last.

**Fix.** Debezium's count ends such a snapshot.

**Test.** `a_snapshot_deletes_rows_only_once_as_many_have_come_as_debezium_has_counted` in `testing/program/cluster/kafka/history.rs`. It was seen to fail with this fix taken out.
