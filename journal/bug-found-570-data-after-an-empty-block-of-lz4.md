# Data after an empty block of LZ4 stopped a Kafka source, and was not measured

**How it showed.** A frame that was made by hand had two records, an empty block, and then more records. A broker accepted it
as a batch of two. The source then failed for good, since the other records took the offsets of later ones. With 250 MB
after the empty block, it also passed the limit on a batch's size, and took 265 MiB under `--memory 256MiB`.

**Cause.** A broker stops reading at an empty block, as does the decoder that
[measures a batch](bug-connectors-20-a-batch-that-expands-too-far.md), but librdkafka reads on. The broker refused the like
in gzip, zstd and Snappy.

**Fix.** The wrapper in `crates/deltaflow/src/decompression.rs` follows the headers of the frame's blocks, and refuses the
batch as damaged if one with data follows an empty one.

**Test.** `a_batch_that_is_framed_in_an_unusual_way_is_read_whole_or_refused` in `testing/program/cluster/kafka/sources.rs`.

**Cost.** The records of such a batch are not applied, and one refused record stands for them all.
