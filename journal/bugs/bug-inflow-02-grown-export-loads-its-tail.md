# A new export for a table with a key loaded only its last rows

**Found by** the tester of the fixes (a model).

**How it showed.** A nightly job emptied a table and loaded a full export, which had gained a row at its end. Only that row was loaded.

**Cause.** The new rule for knowing a file took it for the same file, grown.

**Fix.** A table with a key takes the whole file, which repeats nothing.

**Test.** `a_table_with_a_key_takes_the_whole_of_an_export_that_has_grown` in `testing/program/api/reloads.rs`.
