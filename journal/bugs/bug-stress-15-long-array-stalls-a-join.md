# One long array stalled its join

**Found by** the tester of resources (a model).

**How it showed.** An array of 50,000 elements held up a join on `= ANY` for 12 s.

**Cause.** Each element searched the whole array for its first copy, and each subscript read the array from its start.

**Fix.** The array is made distinct once, and is taken apart in blocks of 256. It takes 0.4 s. A link holds a digest of its array, other than for `@>` and `<@`, whose test reads it.

**Test.** `a_join_finds_every_element_of_a_long_array` in `testing/engine/tests/writes/values.rs`.
Also `an_element_of_a_long_array_costs_a_join_little_more_than_one_of_a_short_array` in `testing/crates/plan/plans/long_arrays.rs`.
