# A correlated recursion merged equal outer values

**Found by** the tester of the core (a model).

**How it showed.** A recursive subquery had no rows for 10.0 once another outer row had 10.

**Cause.** The outer values are columns of the recursion. Its `UNION` compared them by value, and the join that follows by their bytes.

**Fix.** They pass through the recursion as plain bytes.

**Test.** `a_correlated_recursion_has_rows_for_each_spelling_of_an_outer_value` in `testing/engine/tests/writes/values.rs`.
