# A list after IN could not begin with a subquery

**How it showed.** `k IN ((SELECT 1), (SELECT 1))` and `k IN ((SELECT 1) + 1)` were syntax errors. PostgreSQL accepts both.

**Cause.** `sqlparser` takes a query at the start of the brackets for their whole content, and does not go back when more follows.

**Fix.** Unless what follows continues the query, a word is put before it with which no query can begin, and which the dialect skips (`crates/sql/src/parse/respell.rs`).

**Test.** The last query of `testing/engine/stories/subqueries.story`.

**Cost.** None.
