# A backlog overran the memory if the size of a default varied

**How it showed.** With `--memory 256MiB`, a Kafka source read a backlog of small records for a table whose default had 1 kB
for each year since 2000. It took 407 MiB, and had read a third of 15,000 records after 35 s. A default that had 54 kB for
about half of the values of `gen_random_uuid()` took it to 479 MiB.

**Cause.** A source [measured each default](bug-found-463-large-default-that-calls-now.md) once, as of 1970 and with one seed,
and chose the number of records in a batch by that.

**Fix.** Nothing is estimated now. A batch ends with the record that takes its decoded values past 4 MiB, and the other
records wait for the next batch (`crates/connectors/src/kafka/source/reader.rs`). The reader notes where a partition stood
before each record, so the offsets of a batch are those from before the first record that waits. The first case now takes 69 MiB.

Batches are decoded again if their default times turn late. If that would more than double them, with 8 MiB to spare, the
source stops decoding and starts again from its committed offsets.

**Test.** `a_backlog_is_read_exactly_once_and_within_the_memory_if_the_size_of_a_default_varies` in
`testing/program/cluster/kafka/sources.rs`, which took 753 MiB without the fix, and
`defaults_that_have_grown_divide_a_batch_and_are_not_computed_for_one_that_was_made_before` in
`crates/connectors/src/kafka/source/tests.rs`. By hand, 6,000 records in three partitions were read with the second default
through eight kills, once as JSON among damaged batches and once as Avro. Each record arrived or was refused exactly once.

**Cost.** The records that wait are copied for each batch, which is 2 MiB or so at most. A source that starts again in that way
shows an error until it has done so.

**Siblings.** A PostgreSQL source fills every column itself. Batches and `COPY` are charged for each default that they compute,
and `INSERT` for all that it computes, so each refused 15,000 rows with either default within 176 MiB. Batches in Arrow and
`COPY` were charged too late for a much larger default, which is
[found-622](bug-found-622-large-defaults-computed-before-they-were-charged.md).

**Review.** Four sources with a default of 54 kB were read through five kills. One had three partitions with aborted transactions
and damaged batches, one had Avro among junk, one had Debezium's updates with doubtful nulls, and one had a `CHECK` that refused
nearly every row. Each table and its refused records were as expected, and each damaged batch was reported once. A default that is
too large for any row does not end a batch, so the first of 5,000 such records came after 8 s and not 1 s, and the last at about
the same time as before. Starting again after defaults have grown was only read.
