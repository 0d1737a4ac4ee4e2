# Compaction widened whole files after columns were added

**How it showed.** Upserts to a table that had gained 40 columns took a server with `--memory 1GiB` to 1,675 MiB, again at each start.

**Cause.** Every file that a change might hit was given the new columns whole, as were buffered changes and small files that were merged.

**Fix.** A file that loses rows is rewritten with the columns that it had. Changes and merged files are widened in steps of a bounded size
(`crates/log/src/compaction/steps.rs`).

**Test.** `files_from_before_a_table_gained_columns_are_widened_only_in_pieces` in `crates/log/src/tests/wide_rows.rs`.

**Cost.** None.
