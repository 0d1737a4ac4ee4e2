# A source skipped records of a restored partition that had grown again

**How it showed.** A broker was restored from a copy, and its partition grew past the source's offset before the source
looked. The source skipped the new records before that offset, and was `running`.

**Cause.** The fix of [found-167](bug-found-167-topic-that-lost-records.md) needs to see the partition while it is
short.

**Fix.** The source keeps the offset and a hash of the last record of each partition, and commits them with its offsets.
When it starts, and whenever a connection to a broker has ended, it reads from that record again. If the record differs,
or another lies between it and the source's offset, the source stops and records that.

A record that is merely gone proves nothing, since retention and compaction remove records. So a loss is still missed if
the partition has no committed record left at those offsets, which
[found-332](bug-found-332-last-record-that-is-gone.md) narrows.

**Test.** `a_source_stops_at_a_partition_that_has_lost_records_and_has_grown_past_its_offset` in
`testing/program/cluster/kafka/sources.rs`.

**Cost.** Each commit takes about 35 bytes more for each partition, once the cluster's version is 2. Each record is
hashed. What had been fetched ahead is fetched again after a connection ends, and the source starts again then if
retention has removed a last record.
