# Six comparisons with `now()` were too complex

**Found by** the tester of the planner (a model).

**How it showed.** A view that compared `now()` with six multiples of an interval of the row was refused.

**Cause.** Each turning point was a branch of a union that read all the others, so the plan grew with their square.

**Fix.** Beyond 20 points, each row sorts its own in an array, and a series makes the stretches. Taking the points eight at a time was tried first, and refused even three comparisons.
The expressions of the points still use up the budget: eight such comparisons fit, and twelve do not.

**Test.** `a_view_may_compare_the_clock_with_many_values_of_a_row` in `testing/engine/tests/writes/values.rs`.
