# The libraries' live queries lost one of two columns of one name

**Who found it.** The tester of the connectors (a model).

**How it showed.** `SELECT *` of a join had only the second `id`.

**Cause.** A row is an object, by the columns' names.

**Fix.** Both libraries refuse to give such rows.

**Test.** `a_live_query_drops_no_offset_and_no_column` in `testing/program/drivers/outcomes.py`, and `stale.mjs` beside it. It [was seen to fail](../tests-seen-to-fail.md) without the fix.
