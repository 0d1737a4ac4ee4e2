# Several lists in one group were far slower than in 0.3.0

**Found by** the tester of the fixes (a model).

**How it showed.** Six `string_agg` over 200,000 rows took about 20 s on a busy machine, against 0.6 s.

**Cause.** The fix of public-01 gave each list's entry a sort key and an MD5 of every other list's value, so the state grew with the square of their number.

**Fix.** An entry has the key of the first list under each filter, and one 128-bit hash of all the values. In one run of a development build on a busy machine, the six lists took 3.3 s, and 2.7 s with an order each.

**Test.** `the_entries_of_a_list_do_not_grow_with_the_number_of_lists` in `testing/engine/tests/writes/values.rs`.
