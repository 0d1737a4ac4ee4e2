# A snapshot at the position of the last one deleted nothing

**Who found it.** The tester of the connectors (a model).

**How it showed.** A dropped partition's rows stayed after the snapshot that was to remove them.

**Cause.** A snapshot was known by its position alone.

**Fix.** Once one has ended, a read with a later time upstream begins another. The time alone would not do, since each thread of a snapshot may have its own.

**Test.** `a_snapshot_deletes_rows_only_once_as_many_have_come_as_debezium_has_counted` in `testing/program/cluster/kafka/history.rs`. It was seen to fail with this fix taken out.
