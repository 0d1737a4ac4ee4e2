# The DuckDB script showed one table under another's name

**How it showed.** With the tables `"Scans"` and `scans`, DuckDB had one view, whose name was the first's and whose rows were the second's.

**Cause.** DuckDB ignores the case even of quoted names, so the second view replaced the first.

**Fix.** A table or a column whose name differs only in case from an earlier one gets a suffix that no other has.

**Test.** `the_script_for_duckdb_names_columns_by_position_and_keeps_apart_names_that_differ_in_case` in `crates/log/src/tests/compaction.rs`.

**Cost.** None.
