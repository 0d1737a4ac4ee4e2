# A sink read its whole topic into memory

**How it showed.** With `--memory 256MiB`, a sink in the format `changes` took 1,000 MiB when it had to read its topic
back.

**Cause.** The topic's sum was a hash table of every row.

**Fix.** The sum is kept in a `RowSorter`, which spills to the disk within the process's budget, and the reader fetches
at most 8 MiB ahead. The same case now takes 181 MiB.

**Test.** `a_sink_reads_back_a_topic_that_is_larger_than_its_memory` in `testing/program/cluster/kafka/sinks.rs`.

**Cost.** Reading a large topic back needs room on the disk.

**Review.** With `--memory 256MiB`, three topics of eight partitions were given 300 MB each: rows of 500 kB, the same with
gzip, and rows of 1 kB with zstd. A quarter of the rows were duplicates. Each view was replaced, and the process was killed 8
s later. The peak was 85 MiB, and each topic's sum was its view.
