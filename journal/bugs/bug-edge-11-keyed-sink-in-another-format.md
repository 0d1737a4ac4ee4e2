# A keyed sink took records of the other format for its own

**Who found it.** The tester of edge cases (a model).

**How it showed.** Unchanged rows stayed in their envelopes after the sink was made again for upserts.

**Cause.** The checksum covers only the row within a value.

**Fix.** A new sink always reads its topic, and a row in the other format differs from every row.

**Test.** `a_keyed_sink_sends_again_the_rows_that_a_former_one_wrote_in_the_other_format` in `testing/program/cluster/kafka/formats.rs`.
