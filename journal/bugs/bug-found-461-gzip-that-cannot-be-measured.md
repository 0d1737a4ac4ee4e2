# A gzip batch with a very long header passed the limit on its size

**How it showed.** A batch that expands to 400 MB had a file name of 70 kB in its header. It took a process with
`--memory 256MiB` to 493 MiB.

**Cause.** The decoder that [measures a batch](bug-connectors-20-a-batch-that-expands-too-far.md) refuses such a header, and
a batch that it refused was left to librdkafka, which does not.

**Fix.** A batch of gzip that is large enough to need measuring, and cannot be measured, is refused.

**Test.** `a_batch_that_is_framed_in_an_unusual_way_is_read_whole_or_refused` in `testing/program/cluster/kafka/sources.rs`.

**Cost.** A batch of 97 kB or more with such a header may be refused though it would have fitted.

**Review.** Reading found no other way past the measurement, and a batch of 90 MB with an ordinary header still arrived.
Later, batches of 400 MB were sent with a long comment, a long extra field, a checksum of the header, and the bytes that
begin a member in a long name. Each was refused, within 18 MiB. A batch of LZ4 did get past its measurement, which is
[found-570](bug-found-570-data-after-an-empty-block-of-lz4.md).
