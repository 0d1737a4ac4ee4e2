# A load that stopped at a huge row did not say that it had loaded some of its first batch

**How it showed.** Row 601 of a CSV file had 30 MB. `deltaflow load` applied two parts, and stopped with only the gateway's 413. Once that row was removed, the command took the file for
another, as the tutorial says that it does, and the first 500 rows were there twice. The tutorial also says that the command tells of such a stop, and what to do instead.

**Cause.** [found-390](bug-found-390-parquet-batches-too-large.md) reported a stop among the parts of a file's first batch only if a malformed row caused it.

**Fix.** A part that gets 413 there is reported in the same way, with the number of rows that are loaded.

**Test.** `a_load_that_stops_at_a_huge_row_of_its_first_batch_says_that_a_mended_copy_would_repeat_rows` in `testing/program/api/commands.rs`.

**Cost.** None. A file whose first 20,000 rows are changed still counts as another file.

**Review.** A second reader found no fault by reading. A 413 for the first part needs no such report, since nothing has been applied by then.
Later, twelve files of CSV, compressed CSV, NDJSON and Parquet had a row of 3 to 70 MB at various places in their first or
second batch. Each was loaded twice and then mended. No second run added a row. A mended file repeated rows only where the
command had said that it would, and the number that it gave was right.
