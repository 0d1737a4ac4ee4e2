# pandas could not stream a query object

**Who found it.** The tester of a carrier's ordinary work (a model).

**How it showed.** `read_sql` failed with "current transaction is aborted".

**Cause.** psycopg reads `pg_cursors`, which was missing.

**Fix.** It lists the session's cursors, with `name` and `is_holdable`.

**Test.** `pg_cursors_lists_the_open_cursors`, in `testing/engine/tests/writes/catalog_names.rs`.
