# One computed value stopped compaction and backups

**How it showed.** After an `INSERT` of a date or a numeric that arithmetic allows and the type's parser does not, no snapshot was published, even
after a `PURGE`.

**Cause.** Parquet holds a date in 32 bits, and arrays and numerics as text that must read back. Compaction had no other way to store a row.

**Fix.** The rows that Parquet cannot hold go to a file of their own, in the format of deferred changes, which every release reads. A log that is
stuck already thus recovers too.

**Test.** `a_value_that_parquet_cannot_hold_is_kept_in_another_file` in `crates/log/src/tests/wide_rows.rs`.

**Cost.** DuckDB cannot read those rows, and its script prints a warning for each such file.
