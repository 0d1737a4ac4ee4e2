# A view could keep a row that came and went within one wide tick

**How it showed.** It was found by reading, and was not seen in a run. It concerns the views that a table had before it gained a column.

**Cause.** Such views read an older version of the table, whose relay puts deletes before upserts. A wide tick reaches the table in parts. If one part added a row and a later one deleted it,
the relay could take both changes at once, and reverse them.

**Fix.** The relay lets equal rows cancel first, unless the table only grows.

**Test.** `a_row_that_comes_and_goes_within_a_wide_tick_stays_out_of_a_former_version_of_its_table` in `testing/engine/tests/purges.rs`. That passes without the fix, so `a_row_that_comes_and_goes_in_one_step_is_not_passed_to_another_version` gives the relay both changes at once.

**Cost.** The relay sorts its changes.
