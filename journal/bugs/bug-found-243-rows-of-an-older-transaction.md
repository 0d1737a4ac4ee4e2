# A new sink deleted rows that an older transaction had put in a former sink's table

**How it showed.** An application began a transaction, a sink was dropped, and that transaction then filled the sink's
table. A later sink of a view of that name deleted those rows.

**Cause.** The fix of [found-169](bug-found-169-former-sinks-table.md) compares transaction ids, which are in the order
of first writes and not of commits.

**Fix.** The row of progress also holds its transaction's snapshot. A row whose transaction had not ended by then is no
sink's. A progress table of 0.1.0 gets the column from the first sink that owns it, and until then only ids are
compared.

**Test.** `a_new_sink_takes_over_a_former_sinks_table_only_as_that_left_it` in
`testing/program/cluster/postgres/sinks.rs`.

**Cost.** `deltaflow_sink_progress` has the new column `snapshot`. Adding it locks that table once, until the sink has
prepared its tables.
