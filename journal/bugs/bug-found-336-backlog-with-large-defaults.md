# A backlog of small records for a table with a large default overran the memory

**How it showed.** With `--memory 256MiB` and a column whose default has 30 kB, a Kafka source took 385 MiB.

**Cause.** The fix of connectors-32 bounded a batch by its number of cells, and took each cell to be short.

**Fix.** The bound counts each column's default, and the padding of a `char`.

**Test.** `a_backlog_of_small_records_for_a_table_with_large_defaults_is_read_within_the_memory` in
`testing/program/cluster/kafka/sources.rs`.

**Cost.** Such a table is read in smaller batches, even if its records have every column.

**Review.** A second reader tried other large defaults. A constant one peaked at 134 MiB, and a wide `char` and a large array are
refused when the table is created. One that calls `now()` still overran the memory, which is
[found-463](bug-found-463-large-default-that-calls-now.md).
