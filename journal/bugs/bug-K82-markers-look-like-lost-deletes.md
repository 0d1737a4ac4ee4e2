# The markers of transactions stopped a healthy source

**Who found it.** The compiler of the list of known faults (a model).

**How it showed.** It reported missed deletes on a compacted topic.

**Cause.** The client hides a marker as it does an emptied offset.

**Fix.** The client's log of each fetch shows whether every offset had an entry. An aborted transaction still counts as a gap for a table that takes deletes. The other parts of K82 were not tried.

**Test.** `records_that_compaction_has_removed_are_noted_and_those_of_transactions_are_not` in `testing/program/cluster/kafka/history.rs`.
