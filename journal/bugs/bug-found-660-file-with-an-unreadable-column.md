# A Parquet file with a column that cannot be read was loaded again after its table changed

**How it showed.** A Parquet file was loaded with `--ignore-extra-columns`, and an ignored column had over 2 GiB in the first 20,000 rows. The table gained another of the file's columns, and the command was run again.
It reported 45,000 rows loaded, and each was there twice. This was found while [found-474](bug-found-474-parquet-batch-of-over-two-gibibytes.md) was being fixed.

**Cause.** A file is named by all the columns of its first batch. If those cannot be read at once, for their size or their compression, it is named by just the columns that the table has. That name changes with the table.

**Fix.** Such a file keeps its name, since loads that are under way depend on it. But before the command begins the file, it asks whether the name for any other combination of the readable columns has been used, and if so refuses the file as loaded before.

**Too many combinations.** At first, with over eight readable columns, the command asked only about the names that the file had before columns were added, so a renamed column could still make it count as another file.
It now [leaves out combinations that are wider than the table](../reading-other-peoples-files.md), and refuses the file without `--again` if over 255 are left or they take over 8 GiB.

**Tests.** The last case of `parquet_files_with_two_gibibytes_in_a_column_are_loaded_once` in `testing/program/api/commands.rs`, and `a_file_that_was_known_by_some_of_its_columns_is_never_loaded_twice` in `testing/program/api/files.rs`.

**Cost.** Before such a file is begun, its first batch is read up to twice more, and the command asks up to 256 questions for each of its batches.
It prints nothing meanwhile. With eight readable columns, on a busy machine, two million rows took 6 seconds before the fix and were stopped after 90 seconds with it.
The questions count towards a token's limits: 45,000 rows took 11 seconds with four connections and 38 seconds at 20 requests a second, and had not begun after 400 seconds at one a second.
`--again` asks no questions. After its table has gained one of its columns, an unfinished load of it cannot be carried on.

**Review.** Files with a Brotli column that were loaded by 0.1.0 or just before the fix were recognised, and refused after the table gained a column. The same held against a server of 0.1.0, and a load from after the fix was recognised by the loader from before it.
The questions used up no sequence, needed only `INSERT`, and worked with a keyed table, `--null`, and equal files in a folder. Their cost, above, was the only thing found.
