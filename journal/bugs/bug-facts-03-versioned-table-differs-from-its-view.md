# A table with a version column differed from the view that a sink kept it equal to

**How it showed.** With `deletes = 'apply'`, the table lacked rows that the view had, and the sink reported nothing.

**Cause.** A view's row can get a lower version, as after a `TRUNCATE`, a purge or the delete of a newer row. The table passed it over.

**Fix.** Such a sink is refused. Its view has one row for each key, so a version has nothing to choose.

**Test.** `cycles_and_tables_that_do_not_fit_are_refused`, in `testing/program/api/table_sinks.rs`.
