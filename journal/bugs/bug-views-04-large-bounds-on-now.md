# A large bound on now() broke a view

**How it showed.** `expires > extract(epoch FROM now())` failed with "bigint out of range" for a row that never expires.

**Cause.** Solving the comparison for `now()` converts the row's value to microseconds in a `bigint`.

**Fix.** The count is computed as a `numeric`, and cut down to a value that is still beyond every timestamp (`whole` in
`crates/plan/src/clock/micros.rs`).

**Test.** "A bound may be further away than any timestamp" in `testing/engine/stories/guarded_errors.story`.

**Cost.** A bound that is an interval or a number of days in a column takes some arithmetic on numerics for each row.
