# One compressed batch stopped a Kafka source for good

**How it showed.** A zstd batch of 5 kB that expands to 120 MB failed the source at every attempt. A gzip batch that expands to 900 MB took a process with `--memory 256MiB` to 990 MiB.

**Cause.** librdkafka expands every batch of a fetch whole. It limits only zstd, and its refusal was taken for an outage.

**Fix.** Only the first half is fixed. The limit is a quarter of the budget, and no less than 100 MB. A batch that the client will not expand is refused as one range of
offsets, whose end is found by a search (`crates/connectors/src/kafka/source/unreadable.rs`), and the source goes on.

The overrun remains. librdkafka 2.16 has no setting or callback that limits gzip, LZ4 or Snappy, or the sum of a fetch's batches, and it never hands over a batch that it has not expanded.
Building it without zlib would refuse all gzip. A fix needs a change to librdkafka, or a client of our own for fetching.

**Test.** `a_batch_that_expands_too_far_is_refused_and_the_records_around_it_arrive` in `testing/program/cluster/kafka/sources.rs`.

**Cost.** The records of such a batch are not applied, and one refused record stands for them all. The search takes about twenty short connections for a hundred records.
