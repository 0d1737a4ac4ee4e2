# Bytes after a frame of LZ4 stopped a Kafka source for good

**How it showed.** A broker accepted a batch in which four bytes, or an empty frame, followed the frame with the records. The
source failed with "Bad message format" at every attempt.

**Cause.** librdkafka reports this with another code than other damage to a compressed batch, so it was taken for an outage.

**Fix.** The wrapper in `crates/deltaflow/src/decompression.rs` gives the usual code, so the batch is refused as damaged and
the source goes on.

**Test.** `a_batch_that_is_framed_in_an_unusual_way_is_read_whole_or_refused` in `testing/program/cluster/kafka/sources.rs`.

**Cost.** The records of such a batch are not applied, and one refused record stands for them all.

**Review.** This fix was read, and its test repeated under load. The wrapper changes nothing but the code of an error.
Later, a frame was followed by one byte, by a skippable frame, and by a small and a large frame with records. Each batch was
refused, and the source went on. Unusual framings of zstd and Snappy were read whole or refused. Records after an empty block
within the frame still stopped the source, which is [found-570](bug-found-570-data-after-an-empty-block-of-lz4.md).
