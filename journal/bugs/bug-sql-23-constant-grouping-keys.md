# A constant key of a ROLLUP made every equal constant null

**How it showed.** With `SELECT 0 AS level ... GROUP BY ROLLUP (1) HAVING count(*) > 0`, the total was dropped.

**Cause.** After grouping, each subexpression that equals a key is replaced by that key. That included every `0` in the query.

**Fix.** A key of grouping sets that reads no column replaces only the outputs that name it (`crates/sql/src/bind/grouping_sets.rs`).

**Test.** "A constant key is null only in the output that names it" in `testing/engine/stories/grouping_sets.story`.

**Cost.** None.
