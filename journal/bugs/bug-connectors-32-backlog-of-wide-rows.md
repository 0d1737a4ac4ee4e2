# A backlog of small records for a wide table overran the memory

**How it showed.** With `--memory 512MiB` and a table of 600 columns, a Kafka source took 1,280 MiB.

**Cause.** A batch was bounded by the size of its records and not of its rows, and the queue of batches by their number.

**Fix.** A batch has at most 250,000 cells, and the batches that wait for a commit take at most a thirty-second of the
memory. The same case now takes 266 MiB.

**Test.** `a_backlog_of_small_records_for_a_wide_table_is_read_within_the_memory` in
`testing/program/cluster/kafka/sources.rs`.

**Cost.** With less than 2 GiB of memory, one commit carries fewer bytes than before, so a source may catch up more
slowly.

**Review.** With `--memory 256MiB`, backlogs were read for 1,500 columns of `uuid`, of tombstones and of refused records for
600 columns, and of short values that become long, in `numeric`, `jsonb` and an array of `char(1000)`. The highest peak was
188 MiB. For defaults, see [found-571](bug-found-571-default-whose-size-varies.md).
