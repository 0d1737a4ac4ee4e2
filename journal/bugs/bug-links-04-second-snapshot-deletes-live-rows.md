# Debezium's second snapshot deleted live rows

**Who found it.** The tester of the connectors (a model).

**How it showed.** A count of 5,000 fell to 4,936 and came back. A table with a lateness refused the rows on their return.

**Cause.** The record that is marked as the last overtook those of other partitions.

**Fix.** At first the rows went after 3 s of silence. Now the shipped configuration has Debezium count them, and [the source waits for that many](../following-debezium.md).

**Left.** Under a configuration without the count, a partition that gets no later event is still judged by the silence.

**Attempt.** A build let no silence end a snapshot. Two tests of `history.rs` then waited in vain for deleted rows to go. A row that is held up and one that was deleted leave the same topic.

**Test.** `a_snapshot_deletes_rows_only_once_as_many_have_come_as_debezium_has_counted` in `testing/program/cluster/kafka/history.rs`. It fails on release 0.4.0. `testing/known_issues/sources/links-04-uncounted-snapshot-deletes-live-rows.py` is expected to fail.

**Since 0.5.0.** No silence ends a snapshot any more, and [only an announced one deletes rows](../debezium-by-evidence.md). The tests above have made way for those of `testing/program/cluster/kafka/debezium.rs` and `evidence.rs`.
