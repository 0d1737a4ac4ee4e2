# Tiny numerics made compaction take gigabytes

**How it showed.** 200,000 rows of `1e-16383` took a server with `--memory 512MiB` beyond 1.5 GiB, again at each start.

**Cause.** A file was sized by its stored bytes, but numerics and arrays are printed into one buffer, where each of those took 16 kB.

**Fix.** The estimate counts the zeros and spaces that printing adds. An array that alone would be padded beyond a file's size is [not stored as
Parquet](bug-log-05-one-value-stops-compaction.md).

**Test.** `a_file_is_sized_by_how_long_its_values_are_in_print` in `crates/log/src/tests/wide_rows.rs`.

**Cost.** Compaction makes further passes over the columns of numerics and arrays.
