# A column that had been left out was half filled

**How it showed.** A published column was added here later. It began to be filled when the upstream table next gained a
column, and updates then duplicated rows.

**Cause.** `add_columns` mapped every column by name, including one whose values the existing rows lacked.

**Fix.** A table that has gained such a column is loaded by a new snapshot, and `add_columns` never changes the mapping
of a known column.

**Test.** `a_source_follows_what_is_altered_here` in `testing/program/cluster/postgres/changes.rs`.

**Cost.** None.
