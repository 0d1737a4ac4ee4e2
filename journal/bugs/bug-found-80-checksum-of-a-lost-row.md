# A keyed sink trusted a checksum that counted a lost row

**How it showed.** It was suspected by reading. If compaction removes a partition's last tombstone, the checksum that is
left counts the deleted row. If that row returns while the sink is away, it is never sent. The test has the same effect
by trimming the topic.

**Cause.** A sink that could not resume from its last time also tried the present time, on the strength of the checksum
alone.

**Fix.** It resumes only from the last time that it is known to have delivered, and otherwise reads the topic.

**Test.** `a_keyed_sink_sends_a_row_that_its_topic_has_lost_though_the_last_checksum_counts_it` in
`testing/program/cluster/kafka/sinks.rs`.

**Cost.** After a long outage the topic is read even if the view has not changed.
