# A list after IN could not begin with a subquery

**How it showed.** `k IN ((SELECT 1), (SELECT 1))` and `k IN ((SELECT 1) + 1)` were syntax errors. PostgreSQL accepts both.

**Cause.** `sqlparser` takes a query at the start of the brackets for their whole content, and does not go back when more follows.

**Fix.** Unless what follows continues the query, a word is put before it with which no query can begin, and which the dialect skips (`crates/sql/src/parse/respell.rs`).

**Test.** The last query of `testing/engine/stories/subqueries.story`.

**Cost.** None.

**Review.** Eighteen lists were compared with PostgreSQL, after `IN` and after `NOT IN`. No answer differed. Two are refused as not supported: one that begins with `(VALUES (1))`, and one that begins with `((SELECT 1) UNION (SELECT 1))`.
A role could not read a hidden table through such a list, in a query, a write, a view, a subscription or a signed token.
