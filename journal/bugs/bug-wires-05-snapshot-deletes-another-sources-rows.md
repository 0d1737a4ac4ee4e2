# A first snapshot deleted another source's rows

**Who found it.** The tester of the connectors (a model).

**How it showed.** Of two shards with 100 rows each, one was left.

**Cause.** The table gained its second source while the first waited for the end of its snapshot.

**Fix.** The source looks for others after it has read the keys that it would delete.

**Test.** `a_snapshot_deletes_rows_only_once_as_many_have_come_as_debezium_has_counted` in `testing/program/cluster/kafka/history.rs`. It was seen to fail with this fix taken out.
