# A grouped `extract` was not found beneath a cast

**Found by** the tester of the fixes (a model).

**How it showed.** `SELECT extract(year FROM at)::int ... GROUP BY extract(year FROM at)` was refused. So was a comparison of that key with an integer.

**Cause.** `extract` is an integer that is cast to a numeric, and a cast or a comparison takes that cast off before the keys are looked for.

**Fix.** The integer is looked for too. Under grouping sets, where it must not be, the cast is kept.

**Test.** `a_grouped_extract_is_found_beneath_a_cast_and_a_comparison` in `testing/engine/tests/writes/values.rs`.
