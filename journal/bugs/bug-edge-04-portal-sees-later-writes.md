# A portal saw the writes between its `Bind` and its first fetch

**Who found it.** The tester of edge cases (a model).

**How it showed.** An asyncpg cursor over an outbox gave no rows once its transaction had deleted them.

**Cause.** The query ran at the first `Execute`.

**Fix.** A named portal of a query is answered when it is bound, as `DECLARE` is. Its errors therefore come at the `Bind`.

**Test.** `a_portal_has_the_rows_of_the_time_at_which_it_was_bound`, in `testing/engine/tests/writes/protocol.rs`.
