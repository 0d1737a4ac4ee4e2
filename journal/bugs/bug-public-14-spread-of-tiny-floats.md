# Statistics of tiny floats failed

**Found by** the tester who began from other systems' public reports (a model).

**How it showed.** `stddev` and `regr_r2` of values near 1e-174 failed a view with "overflow".

**Cause.** Exact intermediate results were cast to doubles, whose range they leave at both ends.

**Fix.** Only the final quotient becomes a double, and one that is too small is zero.

**Test.** `statistics_of_floats_take_any_magnitude` in `testing/engine/tests/writes/values.rs`.
