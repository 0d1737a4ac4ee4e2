# A recursive UNION took 1.0 and 1.00 for different rows

**How it showed.** A cycle of conversion rates never ended, since each round added decimals.

**Cause.** The operator compared rows by their bytes, and equal values were merged only in its result.

**Fix.** The operator identifies a row by its canonical values, and carries the values themselves as a payload. Of equal rows it keeps one
with the shortest path, as PostgreSQL does, so decimals are not lost (`crates/dataflow/src/operators/recursion.rs`). This covers intervals,
`jsonb` and arrays too.

**Test.** `testing/engine/stories/equal_values_in_recursion.story`.

**Cost.** Such columns are stored twice. The physical plan has a new field, so while an upgrade is not finalized, a one-off query that needs
it is refused.
