# A whole row in a definition lacks a column that was added later

**Found by** the tester of the fixes (a model).

**How it showed.** A view of `to_jsonb(t)` left the new column out.

**Cause.** A definition is bound to the columns that it was written for.

**Fix.** A first attempt bound such views and checks again at `ADD COLUMN`, and was left out, because a view of `t = (1, 2)` then became empty in silence.
[The second](../whole-rows-follow-their-tables.md) refuses that statement, and also follows a source's new columns.

**Test.** `a_whole_row_gains_later_columns_and_nothing_else_does` and `no_column_is_added_beneath_a_comparison_of_whole_rows` in `testing/engine/tests/writes/kept_meanings.rs`.
