# A sink overran the memory when it read back a topic that compresses well

**How it showed.** With `--memory 256MiB` and rows of 300 kB of one letter, a sink took 603 MiB to read its topic back.

**Cause.** The fix of connectors-19 limited a fetch to 4 MiB, but that counts compressed bytes, and the sink writes LZ4.

**Fix.** Every consumer's fetches are sized by what they may expand to (`crates/connectors/src/kafka/limits.rs`).

**Test.** `a_sink_reads_back_a_topic_that_compresses_well_within_its_memory` in `testing/program/cluster/kafka/sinks.rs`.

**Cost.** With little memory, reading a topic back takes more round trips.

**Review.** A second reader read the limits against librdkafka's source, and had a source with `--memory 256MiB` read records
of 400 kB, twelve times the size of its fetches, from 40 partitions. All arrived, and the peak was 108 MiB. The sink was not
attacked beyond its test.
