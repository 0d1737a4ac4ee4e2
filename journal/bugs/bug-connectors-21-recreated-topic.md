# A source skipped into a topic that had been made again

**How it showed.** The source failed while the new topic was short, and then resumed at its old offsets.

**Cause.** The only test was that a partition ended before our offset.

**Fix.** The source records the topic's id in the log, and gives no batch once the id differs. The Kafka client has a
call for the id only in its unsafe interface, so the id is taken from the client's log, which comes in one order with
its records. The test fails if a later client words that line otherwise. Brokers before Kafka 2.8 have no ids.

**Test.** `a_source_stops_at_a_topic_that_has_been_made_again_however_long_that_is` in
`testing/program/cluster/kafka/sources.rs`.

**Cost.** A new connector record, which 0.1.0 passes over.
