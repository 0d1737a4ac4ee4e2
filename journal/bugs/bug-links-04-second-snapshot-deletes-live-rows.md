# Debezium's second snapshot deleted live rows

**Who found it.** The tester of the connectors (a model).

**How it showed.** A count of 5,000 fell to 4,936 and came back. A table with a lateness refused the rows on their return.

**Cause.** The record that is marked as the last overtook those of other partitions.

**Fix.** With several partitions, the rows go only after 3 s without a row of the snapshot, or 30 s with a lateness, and once the topic has been read to the ends that it then had. No exact rule exists: no record counts the rows, and a partition may never get a later event. So a producer that stalls for longer on one partition still shows the fault. The cost is that deleted rows stay that much longer.

**Test.** `a_snapshot_in_several_partitions_ends_only_after_a_silence_that_has_been_read_through` in `crates/connectors/src/kafka/source/tests.rs`.
