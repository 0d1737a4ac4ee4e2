# A join of many columns made pieces of gigabytes

**How it showed.** A self-join of 200 rows of 801 columns took a process with `--memory 512MiB` to 1,400 MiB, again at each start.

**Cause.** Joins, band joins and series made pieces of 8,192 rows, whatever their width. A band join also read the points of 256 keys at
once, however wide they were.

**Fix.** The number of rows in a piece follows from the size of their columns. A band join halves a batch of keys whose points weigh too
much, and reads a single such key in pieces.

**Test.** `joins_and_series_make_fewer_rows_at_once_if_they_have_many_columns` and
`a_band_join_reads_the_wide_points_of_many_keys_in_pieces` in `testing/engine/tests/step_memory.rs`.

**Cost.** None.
