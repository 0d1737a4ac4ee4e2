# A column that had been filled was taken to be new and null

**How it showed.** A column that was filled and then added to a column list was null in all rows. A column that was
dropped and added again had the values of the dropped one.

**Cause.** Any column with a number above the last one on record was taken to be null, whatever lay in between.

**Fix.** A change of a column list is caught by [the check of the
catalog](bug-connectors-04-publication-changed-back.md). Columns are added in place only if their numbers are exactly
those that the table has gained.

**Test.** `a_column_that_is_not_as_new_as_it_seems_is_loaded_by_a_snapshot` in
`testing/program/cluster/postgres/changes.rs`.

**Cost.** None.
