# Old files were widened whole when a replica read them

**How it showed.** After 60 columns had been added to a million narrow rows, a restore with `--memory 512MiB` took 2.2 GB.

**Cause.** Reading a file gave all of its rows the new columns at once, although the file had been sized for the old ones.

**Fix.** A file is read as it was written, and widened lazily, in pieces that are sized by what they become (`Table::fit_in_pieces`).

**Test.** `files_from_before_a_table_gained_columns_are_widened_only_in_pieces` in `crates/log/src/tests/wide_rows.rs`.

**Cost.** None.
