# A batch of LZ4 that our decoder rejected passed the limit on its size

**How it showed.** A batch that expands to 250 MB had a match at a distance of zero in its first block. A broker accepted it,
and it took a process with `--memory 256MiB` to 268 MiB. The broker refused frames with a dictionary's id, with linked
blocks, or with a wrong checksum of the header.

**Cause.** The decoder that [measured a batch](bug-connectors-20-a-batch-that-expands-too-far.md) gave up at that match, and
the batch was left to librdkafka, which reads it.

**Fix.** The measurement adds up the lengths of the literals and the matches, and decodes nothing, so it cannot give up
(`crates/deltaflow/src/record_batch.rs`). The batch is now refused within 20 MiB. Refusing whatever the decoder rejects would
have lost valid rows, since the broker and the library both accept a frame that states its size as zero.

**Test.** `a_batch_of_lz4_is_measured_though_it_has_a_match_at_a_distance_of_zero` in
`testing/program/cluster/kafka/sources.rs`.

**Cost.** None is known.

**Review.** Eleven frames that a broker accepted held 250 MB, in declared records, after an empty block, in one oversized block, in
a second frame, or after a skippable one. Some had checksums, or stated their size truly, falsely or as zero. All were refused
under `--memory 256MiB`, and so were small frames that stated 200 MiB or 2^62 bytes. A frame with 80 MiB after an empty block is
within the limit, and its declared records arrived. The process that read it peaked at 104 MiB, and the others at 21 MiB.
