# A Kafka source lost the records after the first member of a gzip batch

**How it showed.** A batch of four records was compressed as two members of gzip, which a broker accepts. Two records
arrived, and the other two were neither in the table nor among the refused. If the first member ended within a record, the
source said `running` and never went on. If it was empty, an assertion in librdkafka ended the process.

**Cause.** librdkafka expands only the first member, and then takes the whole batch to have been read.

**Fix.** If the bytes that begin a member occur again in a batch, the wrapper in `crates/deltaflow/src/decompression.rs`
compresses all the members again as one, within the limit on a batch, and gives that to the library.

**Test.** `a_batch_that_is_framed_in_an_unusual_way_is_read_whole_or_refused` in `testing/program/cluster/kafka/sources.rs`.

**Cost.** Each batch of gzip is searched for three bytes. They occur by chance once in 16 MB, and that batch is then expanded
and compressed once more. Like the other wrappers, this works only on Linux.

**Review.** Every record arrived from batches that had the three bytes within a member or in its header, a member for each byte, or hundreds of empty members.
Joining 90 MB took a process with `--memory 256MiB` to 180 MiB, where one member took 101 MiB. A batch that ends with the three bytes alone is refused as damaged, though a broker ignores them.
