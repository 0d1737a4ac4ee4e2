# A view's new column changes its readers' answers

**Who found it.** The tester who worked as a user (a model).

**How it showed.** After `CREATE OR REPLACE` had appended a column, it took the place of an outer query's column, and joined `NATURAL JOIN` and `DISTINCT *`. A column that was gone gave its place to an outer one.

**Cause.** Readers were bound again against all the present columns. Only the widths of tables were recorded.

**Fix.** A view records the columns of the views that it reads, and sees just those. See [the design](../a-definition-keeps-its-meaning.md).

**Test.** `a_views_new_column_changes_none_of_its_readers` and `a_view_may_lose_or_move_a_column_unless_an_answer_depends_on_it` in `testing/engine/tests/writes/kept_meanings.rs`, and `testing/engine/tests/writes/random_alterations.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
