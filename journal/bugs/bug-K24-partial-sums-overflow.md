# Whether a sum overflowed depended on how its rows were divided

**Found by** the review of the known issues (a model).

**How it showed.** Eight integers with the sum 0, joined with two copies of a table of 60,000 rows, stopped their query as out of range.

**Cause.** A sum of integers was kept in 64 bits, and every partial sum is checked.

**Fix.** Above a join in which neither side is known to be unique, even within a materialized view, a sum is kept as a numeric, and only its total is checked. Keeping every sum so was tried first, and gave each an error node and a slower plan.

**What is left.** Elsewhere a partial sum overflows only with over 2^32 rows in one group, which a table or a series must really have, or a stack of unions must make. The view then stops, and gives no wrong sum.

**Test.** `a_sum_over_a_join_overflows_only_if_its_total_does` and `a_sum_over_a_view_that_multiplies_overflows_only_if_its_total_does` in `testing/engine/tests/writes/values.rs`.
