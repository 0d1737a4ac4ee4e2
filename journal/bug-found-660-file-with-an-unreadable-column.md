# A Parquet file with a column that cannot be read was loaded again after its table changed

**This bug is partly open.** It can still happen to a file of many columns, after a renaming.

**How it showed.** A Parquet file was loaded with `--ignore-extra-columns`, and an ignored column had over 2 GiB in the first 20,000 rows. The table gained another of the file's columns, and the command was run again.
It reported 45,000 rows loaded, and each was there twice. This was found while [found-474](bug-found-474-parquet-batch-of-over-two-gibibytes.md) was being fixed.

**Cause.** A file is named by all the columns of its first batch. If those cannot be read at once, for their size or their compression, it is named by just the columns that the table has. That name changes with the table.

**Fix.** Such a file keeps its name, since loads that are under way depend on it. But before the command begins the file, it asks whether the name for any other combination of the readable columns has been used, and if so refuses the file as loaded before.

**What remains.** If there are over eight readable columns, or their combinations take over 8 GiB, it asks only about the names that the file had before columns were added. A renamed column can then still make it count as another file.
The engine keeps no former names of columns, and to refuse every such file would refuse some that load today. `testing/known_issues/found/found-660-unreadable-column-and-a-renamed-one.py` shows it.

**Test.** The last case of `parquet_files_with_two_gibibytes_in_a_column_are_loaded_once` in `testing/program/api/commands.rs`.

**Cost.** Before such a file is begun, its first batch is read up to twice more, and the command asks up to 256 questions for each of its batches.
It prints nothing meanwhile. With eight readable columns, on a busy machine, two million rows took 6 seconds before the fix and were stopped after 90 seconds with it.
The questions count towards a token's limits: 45,000 rows took 11 seconds with four connections and 38 seconds at 20 requests a second, and had not begun after 400 seconds at one a second.
`--again` asks no questions. After its table has gained one of its columns, an unfinished load of it cannot be carried on.

**Review.** Files with a Brotli column that were loaded by 0.1.0 or just before the fix were recognised, and refused after the table gained a column. The same held against a server of 0.1.0, and a load from after the fix was recognised by the loader from before it.
The questions used up no sequence, needed only `INSERT`, and worked with a keyed table, `--null`, and equal files in a folder. Their cost, above, was the only thing found.
