# A backlog for a table whose large default calls `now()` overran the memory

**How it showed.** With `--memory 256MiB` and a column with `DEFAULT repeat(now()::text, 1200)`, a Kafka source took 667 MiB.

**Cause.** The fix of [found-336](bug-found-336-backlog-with-large-defaults.md) measured each default with null for `now()`,
which made this one null.

**Fix.** It is measured with a time.

**Test.** `a_backlog_of_small_records_for_a_table_with_large_defaults_is_read_within_the_memory` in
`testing/program/cluster/kafka/sources.rs`, which now peaks at 130 MiB.

**Cost.** Such a table is read in smaller batches. A default whose size depends on the time or on chance was still measured
only once.

**Review.** This fix was read, and its test repeated under load. The time serves only to measure a default, and reaches no row.
Later, large defaults were made of `current_date`, `localtimestamp` in an array, `now()` in `jsonb` and `gen_random_uuid()`,
and the highest peak was 197 MiB. One whose size depends on the time or on chance did overrun the memory, which is
[found-571](bug-found-571-default-whose-size-varies.md). Its fix replaced the measurement.
