# Clauses after brackets were applied too late

**Who found it.** The tester who began from other systems' public reports (a model).

**How it showed.** `(SELECT ... LIMIT 2) ORDER BY at DESC` gave the two oldest rows.

**Cause.** The brackets were bound as a subquery.

**Fix.** `bind/clauses.rs` gathers the clauses of both into one query, and refuses one that occurs twice, as PostgreSQL does.

**Test.** `clauses_after_brackets_belong_to_the_query_within`, in `testing/engine/tests/writes/grammar.rs`.
