# A column with now() made a view compute all the others

**How it showed.** A plain view had the columns `promised < now()` and `price / weight`. Materialized views on it failed for a column that
they did not read, or a row that they filtered out.

**Cause.** A projection with `now()` was computed whole, lest inlining it should put `now()` on both sides of a comparison.

**Fix.** It is computed whole only for a reader for which inlining would do that, and [since found-180](bug-found-180-now-compared-twice.md) for none.

**Test.** "A column that is compared with now()" in `testing/engine/stories/guarded_errors.story`.

**Cost.** None.
