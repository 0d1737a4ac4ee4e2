# Six small statements differed from PostgreSQL

**Found by** the tester who followed up leads (a model).

**How it showed.** `power(10::float8, -5)` was not 1e-5. `CREATE TABLE AS` lost the precision of a cast, and kept a length through `lag`. `to_jsonb(g.*)` of a scalar was an object.
A `USING` column had the wrong scale, and `corr` of an infinity and a constant was NaN.

**Cause.** Each had a cause of its own.

**Fix.** Powers, `exp`, `ln` and the trigonometric functions come from `pxfm`, which rounds correctly. Of 2,000 arguments, each had differed from PostgreSQL for 42 to 226, and now does for 0 to 9.
A new table keeps only the limits that were written, except that a computed `char(n)` keeps its length. The other three follow PostgreSQL's rules.

**Test.** Five tests in `testing/engine/tests/writes/values.rs`, from `statistics_of_floats_take_any_magnitude` on.
