# A sink's batches passed its topic's limit

**Who found it.** An earlier tester (a model).

**How it showed.** A sink of small rows failed for ever with "Message size too large".

**Cause.** The client's batches were of up to 1 MB, whatever the topic allowed.

**Fix.** They are of at most half of `max.message.bytes`, or 16 KiB if the sink may not see that setting.

**Test.** `records_that_compaction_has_removed_are_noted_and_those_of_transactions_are_not` in `testing/program/cluster/kafka/history.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
