# The DuckDB script lost values after a column was renamed

**How it showed.** A renamed column was null in older rows, swapped names swapped values, and a renamed event time dropped rows.

**Cause.** The script matched the files' columns by name, but each file has the names of its day.

**Fix.** The script names each file's columns by position, and unites the files afterwards.

**Test.** `the_script_for_duckdb_names_columns_by_position_and_keeps_apart_names_that_differ_in_case` in `crates/log/src/tests/compaction.rs`.

**Cost.** DuckDB plans a scan for each file, which took 0.4 s for 500 files and 9 s for 4,000.
