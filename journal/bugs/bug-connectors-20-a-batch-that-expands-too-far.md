# One compressed batch stopped a Kafka source for good

**How it showed.** A zstd batch of 5 kB that expands to 120 MB failed the source at every attempt. A gzip batch that expands to 900 MB took a process with `--memory 256MiB` to 990 MiB.

**Cause.** librdkafka expands every batch of a fetch whole. It limits only zstd, and its refusal was taken for an outage.

**Fix.** The limit is a quarter of the budget, and no less than 100 MB. A batch that the client will not expand is refused as one range of
offsets, whose end is found by a search (`crates/connectors/src/kafka/source/unreadable.rs`), and the source goes on.

librdkafka 2.16 has no setting or callback that limits gzip or LZ4, or the sum of a fetch's batches. For gzip, LZ4 and Snappy, whose ratios are bounded, the sum is limited by fetching
little enough (`crates/connectors/src/kafka/limits.rs`). The rest is done by the linker's `--wrap`, which puts four small functions between the library and its own
(`crates/deltaflow/src/decompression.rs`). They measure a batch of gzip or LZ4 before it is expanded, and cut a fetch short once its zstd batches have taken an eighth of the budget.
A patched copy of the library would have had to be kept in the repository, and a client of our own would have had to repeat its TLS, SASL and transactions.

**Test.** `a_batch_that_expands_too_far_is_refused_and_the_records_around_it_arrive` and `compressed_batches_of_any_size_and_number_are_read_within_the_memory` in `testing/program/cluster/kafka/sources.rs`.

**Cost.** The records of such a batch are not applied, and one refused record stands for them all. The search takes about twenty short connections for a hundred records.
A fetch asks for about an 8,000th of the budget, so a distant broker is read more slowly. A million small records took 3.2 s in place of 2.2 s with 256 MiB, and no longer with 4 GiB.
The wrappers are the program's only unsafe code, work only on Linux, and depend on four internal signatures, which must be compared when librdkafka is upgraded. Its version is pinned for that reason.
The limits hold for each connection to a broker. A batch in Snappy is not measured, and expands at most 22 times.

**Review.** A second reader compared the four wrappers line by line with librdkafka 2.16's source, and found no fault of memory
safety: the signatures match, the input is never null, and no slice is used once the library may change it. A real broker was
then sent 43 batches made by hand, in every codec, with several members or frames, empty, cut short, with bytes after them,
and expanding to 400 MB. It rejected 16. The rest showed three bugs: [found-460](bug-found-460-gzip-of-several-members.md),
[found-461](bug-found-461-gzip-that-cannot-be-measured.md) and [found-462](bug-found-462-bytes-after-a-frame-of-lz4.md). Each
is now read whole or refused. A batch that is damaged on the broker's disk stops the source with an error about its checksum.
With the checksum forged too, gzip, LZ4 and zstd were refused. Snappy expanded to malformed records, at which the source stayed
`running` without going on. We left that, believing that a broker rejects such records when they are sent. It does not reject
all, which is [found-620](bug-found-620-false-lengths-and-offsets-of-records.md).
