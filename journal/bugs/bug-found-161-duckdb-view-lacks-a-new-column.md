# The DuckDB script's view lacked a column that had just been added

**How it showed.** After `ADD COLUMN`, and until a row had been written, the view of the table had no such column. This is a sibling of [log-08](bug-log-08-duckdb-script-after-rename.md).

**Cause.** The view had only the columns that some file had.

**Fix.** The script unites the files with an empty query that has every column.

**Test.** `the_script_for_duckdb_lists_every_column_since_a_new_one_is_in_no_file` in `crates/log/src/tests/compaction.rs`.

**Cost.** None.
