# An index changed which tied rows a page had

**How it showed.** With an index on `score`, every page of `ORDER BY score DESC LIMIT 2 OFFSET n` had the same two rows.

**Cause.** A lookup read only the first rows of the index, and so cut a run of ties in the order of the index, which is not the order that
breaks ties.

**Fix.** The planner finds on how many terms the two orders agree (`crates/plan/src/lookup/access.rs`). If they differ, the lookup leaves
out the rows that tie with the last one that it read, and reads on if that leaves too few. If they agree on no term, the index is not read
from one end.

**Test.** "An index changes no page" in `testing/engine/stories/ties.story`, and the lookups with ties in the oracle.

**Cost.** A lookup reads to the end of a run of ties, and runs as a dataflow if that is long. A `LIMIT` without `ORDER BY` is a lookup only
if an index begins with the first selected column.
