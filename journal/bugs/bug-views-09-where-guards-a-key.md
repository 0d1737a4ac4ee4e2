# WHERE did not guard a join's key

**How it showed.** `JOIN users ON id = owner::int WHERE version::int = 2` failed for a row of version 1.

**Cause.** A term that can fail stays above a join, while a key, a band's bound or a series' count that can fail is computed below it.

**Fix.** In that case a copy of the term that cannot fail is pushed down too. It rejects the rows that the term rejects, and keeps those on
which the term fails (`guards` in `crates/plan/src/lower/request.rs`).

**Test.** "A condition that can fail guards a join's key" in `testing/engine/stories/guarded_errors.story`.

**Cost.** Such a term is computed twice. The physical plan has a new function, `OrNull`. While an upgrade is not finalized, a one-off query
that needs it is refused.
