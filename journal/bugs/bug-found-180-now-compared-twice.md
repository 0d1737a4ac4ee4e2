# A column that depends on now() made a view compute all the others, if it was compared with now()

**How it showed.** A plain view had the columns `CASE WHEN promised < now() THEN retry ELSE promised END AS due` and `price / weight`. A
materialized view with `WHERE due > now()` failed with "division by zero", for a column that it did not read or a row that it filtered out.
The same query succeeded when it was asked once.

**Cause.** The fix of [plans-08](bug-plans-08-a-column-with-now.md) still computed the projection whole where inlining it would put `now()` on both
sides of a comparison.

**Fix.** A request is always pushed into such a projection, and the comparison is solved in two stages. Each row gains the latest turning point
of the inner comparisons that has passed, which cannot fail, and that stands for `now()` in them (`apply_in_stages` in `crates/plan/src/lower/time.rs`).

**Test.** "Nor does a column that depends on now()" in `testing/engine/stories/guarded_errors.story`. Three new conditions in
`comparisons_against_now` check the answers as time passes.

**Cost.** Two readers of one such projection no longer share its temporal filter, unless they need the same columns.
