# A busy keyed sink said that its topic had lost records

**How it showed.** Under steady input on a busy machine, a Kafka sink in the format `upsert` failed about once a minute with "it has lost records, as it does if it is made again". It resumed each time, and its topic was right.

**Cause.** It came with the fix of [found-76](bug-found-76-sink-into-a-recreated-topic.md), by which the sink asks for the ends of its partitions every 5 s. The client asked for the end of the records that could be read.
A broker writes a transaction's markers after it has answered the commit, so just after a commit that end is before the sink's last record.

**Fix.** The sink's producer asks for the end of all records (`crates/connectors/src/kafka/sink/topic_producer.rs`).

**Test.** `a_keyed_sink_does_not_take_records_that_cannot_be_read_yet_for_lost_ones` in `testing/program/cluster/kafka/sinks.rs`.

**Cost.** None.

**Review.** Under idle sinks of the format `upsert`, two topics were made again, one of them with more partitions, and two lost the records of all or some of their partitions. Each got the whole view again.
The test passed in four runs in which it, the engine and the broker were frozen at random for up to 6 s. It sets no deadline of its own, so a stall can only make it check less.
