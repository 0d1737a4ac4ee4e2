# Placing keys in partitions

**Problem.** Sinks placed keys by xxh3, so only 92 of 600 were where Kafka's Java client puts them in six partitions, and a join in Kafka Streams would miss the others. And a keyed sink went on when its topic gained partitions,
after which compaction would have left 50 rows for 20.

**Options** for where a topic's placement is kept.

| option | what speaks against it |
| --- | --- |
| An option of the sink | Whoever creates the sink again must know it, and a wrong guess moves every key. |
| With the sink's progress in the log | It goes with the sink, and a restore sets it back. The topic outlives both. |
| Inferred from where the records are | A few records fit both hashes, and several numbers of partitions. |
| In each record | It takes 30 bytes before compression. |

**Choice.** The last. A sink reads the last record of each partition anyway. Upserts and change events have a header with the hash and the number of partitions, and marks have a member with the hash. A topic without records gets murmur2,
from librdkafka's own partitioner, which a test compares with the Java client. Records that name no hash are of xxh3.

Those records name no number of partitions either, and their topic may have grown while the engine was being upgraded. The last records alone would pass by chance, so the sink reads the whole topic and checks each key, until it has written a record itself.

A sink does not move the keys of a grown topic, although it could send tombstones to the old partitions. A consumer of the whole topic might read such a tombstone after the key's new record, and lose the row.
The format `changes` goes on, as the manual has always said: it is never compacted, and its changes add up in any partition.
