# Data after an empty block of LZ4 stopped a Kafka source, and was not measured

**Part of this bug is still open.** Undeclared records after an empty block still stop the source if that block is compressed.

**How it showed.** A frame that was made by hand had two records, an empty block, and then more records. A broker accepted it
as a batch of two. The source then failed for good, since the other records took the offsets of later ones. With 250 MB
after the empty block, it also passed the limit on a batch's size, and took 265 MiB under `--memory 256MiB`.

**Cause.** A broker takes an empty, uncompressed block for the frame's end, and a compressed one too if it follows the last
declared record. The decoder that [measures a batch](bug-connectors-20-a-batch-that-expands-too-far.md) stopped at either,
but librdkafka reads on. The broker refused the like in gzip, zstd and Snappy.

**Fix.** The wrapper in `crates/deltaflow/src/decompression.rs` follows the headers of the frame's blocks, and refuses the
batch as damaged if one with data follows an empty, uncompressed one. The measurement now reads past empty blocks.

**What remains.** To tell undeclared records from declared ones, the wrapper would need the batch's count of records, which
the library does not pass to it. Refusing an empty, compressed block only between two records has not been tried. It would
cover the frame above, but probably not one that the broker and the library divide into records differently.

**Test.** `a_batch_that_is_framed_in_an_unusual_way_is_read_whole_or_refused` in `testing/program/cluster/kafka/sources.rs`.
`testing/known_issues/found/found-570-records-after-an-empty-block-of-lz4.py` shows what remains.

**Cost.** The declared records of a refused batch are not applied, and one refused record stands for them all.

**Review.** The first fix refused data after an empty block of either kind, and that lost valid rows. Empty blocks were put at
many places in batches of two valid records. Kafka 4.4 refused all that had an uncompressed one, or a compressed one before
the first record or between the two, but it accepted 186 batches with compressed ones inside a record. All 372 of their rows
arrived before the first fix and none after it, so the fix was narrowed as above, and all arrive again.
With the narrower fix, all 15,605 rows of ordinary batches arrived. They came from the Java producer and from librdkafka, in
one block or many, and from the `lz4` program with and without checksums, the content's size and a last, empty block.
Three batches with 250 MB after empty blocks were refused within 26 MiB. The test passes in 30 s. With the first fix or with
none, it had not finished when it was stopped after two minutes.

The narrower fix was only read by a third person, who found no endless loop and no valid batch that it refuses. A frame that our decoder rejects, such as one with a dictionary's id, is still not measured. Whether a broker accepts one was not tested.
