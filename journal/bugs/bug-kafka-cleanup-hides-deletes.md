# A topic's retention or compaction hid deletes, from a sink's consumers and from a source

**The sink.** A keyed sink took the rows that its topic still held for those that its consumers held. After retention, a row that was deleted during
an outage got no tombstone. It now fails if it must compare with a topic that can expire records, a partition has been trimmed, and the rows that it
reads back miss the recorded checksum or that partition has no checksum left. To refuse every topic that is not compacted would be simpler, but would
stop each existing sink on Kafka's default policy, most of which never need to compare. The price is that such a sink can fail at a later restart.

**The source.** A source that was away for longer than `delete.retention.ms` kept a deleted row, since compaction does not move a partition's first
offset. The source now samples the partitions' ends, and stores the time of the last sample that it has read up to. A gap in the offsets stops the
source if that time is longer ago than tombstones are kept. The records' own timestamps will not do, since producers choose them. The client's
statistics will not either, since they go stale while a broker is away. The markers of transactions look like gaps, so a report may be a false alarm.
A source of an earlier release has no such time until it first catches up.

**Test.** `a_keyed_sink_stops_if_it_must_compare_with_a_topic_whose_records_have_all_expired` in `testing/program/cluster/kafka/sinks.rs`, and
`a_source_that_was_away_for_longer_than_tombstones_are_kept_reports_the_gaps_of_a_compacted_topic` in `testing/program/cluster/kafka/sources.rs`.
