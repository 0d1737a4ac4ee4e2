# A prepared statement gives values under the old names

**Who found it.** The tester of the clients (a model).

**How it showed.** After a view was replaced by one with its columns in another order, a prepared `SELECT *` gave each value under the name of another.

**Cause.** `check_unchanged` compared only types.

**Fix.** It compares names too. The error also names PostgreSQL's routine, which JDBC and asyncpg look for before they prepare a statement again.

**Test.** `a_prepared_statement_fails_once_its_columns_have_other_names` in `testing/engine/tests/writes/kept_meanings.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
