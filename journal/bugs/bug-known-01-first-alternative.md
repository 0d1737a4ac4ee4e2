# A regular expression took its first alternative

**Found by** the review of the known issues (a model).

**How it showed.** `'express|express-plus'` found `express` in `express-plus`.

**Cause.** The library prefers the first alternative, and PostgreSQL the longest match.

**Fix.** There is now [a parser and a matcher with PostgreSQL's rules](../regular-expressions-as-postgresql-reads-them.md).

**Test.** `matches_and_their_groups_end_where_they_do_in_postgresql` in `testing/engine/tests/writes/patterns.rs`.
