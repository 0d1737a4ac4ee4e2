# An upgrade suspended views as too complex

**Found by** the tester who followed up leads (a model).

**How it showed.** Twelve left joins on `= ANY`, and twelve branches on an age in minutes, were refused.

**Cause.** The links of each join repeated all the joins before it. The long tests for rows in doubt of the clock were repeated in every branch.

**Fix.** Links skip the left joins that they do not read, and many tests for doubt become columns.

**Test.** `a_view_may_compare_the_clock_with_many_values_of_a_row` and `many_left_joins_may_search_one_array` in `testing/engine/tests/writes/values.rs`.
