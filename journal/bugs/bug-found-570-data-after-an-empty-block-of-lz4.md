# Data after an empty block of LZ4 stopped a Kafka source, and was not measured

**How it showed.** A frame that was made by hand had two records, an empty block, and then more records. A broker accepted it
as a batch of two. The source then failed for good, since the other records took the offsets of later ones. With 250 MB
after the empty block, it also passed the limit on a batch's size, and took 265 MiB under `--memory 256MiB`.

**Cause.** A broker takes an empty, uncompressed block for the frame's end, and a compressed one too if it follows the last
declared record. The decoder that [measured a batch](bug-connectors-20-a-batch-that-expands-too-far.md) stopped at either,
but librdkafka reads on. The broker refused the like in gzip, zstd and Snappy.

**Fix.** A batch is refused as damaged if a block with data follows an empty, uncompressed one, and the measurement reads past
empty blocks. That left the records after an empty, compressed block, since a valid record can have such a block inside it.

To tell those from declared records takes the batch's header, which the library does not pass to its decompression. But it
computes the batch's checksum just before, so `crates/deltaflow/src/decompression.rs` wraps that too, and notes the header.
The expanded records are then cut off after the one that has the batch's last offset (`crates/deltaflow/src/record_batch.rs`).
The declared records arrive, and what follows them is ignored, since it has no offset in the topic. A batch that the broker
and the library divide into records differently is [found-620](bug-found-620-false-lengths-and-offsets-of-records.md).

**Test.** `records_after_the_last_of_their_batch_take_no_offsets` and
`a_batch_that_is_framed_in_an_unusual_way_is_read_whole_or_refused` in `testing/program/cluster/kafka/sources.rs`. The second
fails with no fix, and with the first fix below, when its wait of three minutes for the rows ends.

**Cost.** The declared records of a refused batch are not applied, and one refused record stands for them all.

**Review.** The first fix refused data after an empty block of either kind, and that lost valid rows. Empty blocks were put at
many places in batches of two valid records. Kafka 4.4 refused all that had an uncompressed one, or a compressed one before
the first record or between the two, but it accepted 186 batches with compressed ones inside a record. All 372 of their rows
arrived before the first fix and none after it, so the fix was narrowed as above, and all arrive again.
With the narrower fix, all 15,605 rows of ordinary batches arrived. They came from the Java producer and from librdkafka, in
one block or many, and from the `lz4` program with and without checksums, the content's size and a last, empty block.
Three batches with 250 MB after empty blocks were refused within 26 MiB.

Those cases were all run again once records were cut off at the last offset, with the same rows and refusals. The narrower fix
did not measure a frame that our decoder rejected, which is [found-621](bug-found-621-lz4-that-could-not-be-measured.md).

**Review.** A second reviewer made 830 frames by hand, with and without checksums of blocks and of the content, and with blocks of
three sizes. The broker refused 241, which had linked blocks, a skippable frame first, a wrong checksum of a block, no end mark, or
records divided between two frames. Each of the other 589 arrived whole or was refused visibly, and no undeclared record arrived.
Those with a record after an empty, compressed block all arrived. Those with a false size other than zero, a wrong checksum of
the content, or a second or skippable frame at the end were refused. So were those with an empty, uncompressed block in place of
the end mark and then a checksum of the content, as they were before records were cut off. Each refusal took about 0.4 s.
