# A divisor that was rounded to zero failed a query for a row that a join excludes

**How it showed.** `max(grams::float8 / nullif(millilitres::float8 / 1000, 0)::int)` gave "division by zero" for a row of 250 millilitres, although a join removed that row's group. No release had the fault.

**Cause.** The planner needs no guard for a division whose divisor is never zero. It looked through every cast for a `nullif(x, 0)`, but a cast of 0.25 to an integer is zero.

**Fix.** It looks only through casts of integers.

**Test.** The last query of `excluded_rows.story`.

**Cost.** None.
