# One row took two places in a ranking

**How it showed.** Four players had the same score, and a `WITH` query that numbered them was read twice. The winner was also the runner-up.

**Cause.** A ranking broke ties by the columns that its reader happened to need. It kept all of them only if its input was found twice in
the final relation, so any step that made two copies differ, or copied one later, let them pick different rows.

**Fix.** Ties are always broken by all the columns of the input, from left to right (`crates/plan/src/ties.rs`). Columns after the last one
that is read, or after a unique key, are still left out, since they cannot change what the reader sees. A column that can fail, reads
`now()` or is costly is computed after the ranking, and its operands break ties in its place. An as-of join and a limit that is applied
early follow the same order. All of this is done while planning, so it holds for views that an earlier release stored.

**Test.** "A ranking that is read twice gives each row one place" in `testing/engine/stories/ties.story`, and the rankings with ties in the
oracle (`testing/engine/tests/oracle/generate/ties.rs`).

**Cost.** A ranking also stores the unread columns that come before a column that is read, and works when they change. A view may pick other
rows among ties than it did. An unread column that cannot be postponed, as in a `UNION ALL` or an aggregate, is computed to break ties, and
counts as null where it fails (`crates/plan/src/lower/unread.rs`).
