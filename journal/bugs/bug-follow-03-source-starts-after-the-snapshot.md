# A new source began after Debezium's snapshot had expired

**Who found it.** The tester who followed up others' leads (a model).

**How it showed.** The table had 1 row of 100.

**Cause.** It began at the first offset that was left.

**Fix.** The missing beginning counts as lost records, unless the first that is left begins a snapshot.

**Test.** `a_table_follows_the_snapshots_and_the_order_of_its_events` in `testing/program/cluster/kafka/history.rs`. It was seen to fail with this fix taken out.
