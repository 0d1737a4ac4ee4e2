# A subquery of several columns mixed two rows

**How it showed.** `(rate, fee) = (SELECT rate, fee ... LIMIT 1)` took each column from another of the tied rows.

**Cause.** Each column is a subquery of its own, which broke ties by that column alone.

**Fix.** That of [views-13](bug-views-13-one-row-takes-two-places.md): ties are broken by the same columns in every copy.

**Test.** "All the columns of a subquery come from one row" in `testing/engine/stories/ties.story`.

**Cost.** See [views-13](bug-views-13-one-row-takes-two-places.md).
