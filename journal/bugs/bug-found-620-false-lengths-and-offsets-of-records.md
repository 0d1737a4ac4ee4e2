# A record with a false length or offset stopped a Kafka source, or hid the next record

**How it showed.** Kafka 4.4 accepted these batches, which were made by hand.

| the record | in | the source |
| --- | --- | --- |
| Its key has a length of -2. | any batch | stayed `running`, and did not go on |
| Its offset has 33 bits, of which a broker keeps 32. | any batch | failed for good |
| Its offset is before that of the one before. | an uncompressed batch | failed for good |
| Its length is too short. | a compressed batch | did not go on, or took a header for another record and failed |
| Its length covers the next record too. | a compressed batch | skipped that record silently |

**Cause.** A broker checks only some of a record's framing, and librdkafka takes the rest on trust.

**Fix.** The records of each batch are checked against its header before the library reads them
(`crates/deltaflow/src/record_batch.rs`). Each must hold its key and its value, their offsets must rise and stay within the
batch, and there must be at least as many as are declared. Otherwise the batch is refused as damaged, and the source goes on.
The wrappers of [found-570](bug-found-570-data-after-an-empty-block-of-lz4.md) do this, with two more for Snappy. Only
decompression can fail in the way that a source refuses, so a damaged batch that is not compressed is marked as LZ4 first.

**Test.** `a_batch_whose_records_have_false_lengths_or_offsets_is_refused_in_every_codec` in
`testing/program/cluster/kafka/sources.rs`. By hand, the Java producer sent 60,000 records in all five codecs, with headers,
tombstones and aborted transactions, to a plain topic and to one that was then compacted. Both tables agreed with another
consumer, and nothing was refused. So it was for the two formats from before Kafka 0.11, written into the broker's files.

**Cost.** The sound records of a refused batch are not applied, and a damaged batch is reported even if its transaction was
aborted. Each record's framing is read twice. The program now wraps eight internal functions of librdkafka, and calls two more.
The formats from before Kafka 0.11 declare nothing, and are not checked. No broker but Apache Kafka was tried.

**Review.** Sarama, franz-go and kafka-python sent 13,750 committed records in all five codecs, with headers, times that go back
and values of 150 kB, and franz-go also aborted transactions. All arrived and none was refused, as before the fix. So it was for
a compacted topic with tombstones, whose batches had gaps and delete horizons in four codecs. A sink in the same process went on
writing. A topic in which the cleaner had left five empty batches was read whole, and so were 60 batches of 700 kB under 256 MiB.
The handling of the older formats was not run again.
