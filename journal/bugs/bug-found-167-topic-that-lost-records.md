# A source skipped into a topic that had lost records

**How it showed.** A broker was restored from a copy of its disk. The source failed while the partition was short, then
resumed by itself, and skipped 100 new records.

**Cause.** The fix of [connectors-21](bug-connectors-21-recreated-topic.md) compares the topic's id, which such a topic
keeps. That the partition had been seen to be short was not remembered.

**Fix.** The source records in the log that a partition's high watermark was before its offset, and then stays stopped.
The record names the brokers, so that a wrong `SET (brokers = ...)` can be undone. A loss that is made up for before the
source looks is [found-240](bug-found-240-restored-partition-that-grew.md).

**Test.** `a_source_that_has_seen_its_topic_lose_records_stays_stopped` in `testing/program/cluster/kafka/sources.rs`.

**Cost.** The source's second connector record, which no release has written yet, is now an object.
