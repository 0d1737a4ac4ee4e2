# The markers of transactions stopped a healthy source

**Who found it.** The compiler of the list of known faults (a model).

**How it showed.** It reported missed deletes on a compacted topic.

**Cause.** The client hides a marker as it does an emptied offset.

**Fix.** The client's log of each fetch shows whether every offset had an entry. Where it shows an aborted transaction, a second consumer reads those offsets uncommitted.

**Left.** These fail with a message, and none gives a wrong answer. The first two were attempted, and each attempt gave one.

- A keyed sink whose topic has expired rows stops if it must read the topic back. The keys that need a tombstone are then neither in the view nor in the topic. A build that went on left a consumer with the keys 1 to 4, where the view had 2 to 4.
- No type here held an `infinity`, or a `numeric` that is `NaN`, until [they were added](../infinity-and-nan.md). Without the row a count is wrong, and with a null in its place a filter is. A build that stored 9999-12-31 counted no row after that day, where PostgreSQL counted one. Only new values of those types would do.
- A keyless row that was refused, and that fits once its table has been loosened, cannot be told from one that was stored. `RESNAPSHOT` corrects the count.

**Test.** `records_that_compaction_has_removed_are_noted_and_those_of_transactions_are_not` in `testing/program/cluster/kafka/history.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
