# A new sink deleted the rows that a user had put in a former sink's table

**How it showed.** A sink was dropped, and the application emptied its table and filled it with 1,000 rows of its own. A
later sink of a view of that name deleted them.

**Cause.** The fix of [leads-01](bug-leads-01-sink-takes-a-users-table.md) knows a sink's table by its index, which
outlives the sink.

**Fix.** A sink that has delivered nothing yet takes over such a table only if no row in it is younger than the table's
row of progress.

**Test.** `a_new_sink_takes_over_a_former_sinks_table_only_as_that_left_it` in
`testing/program/cluster/postgres/sinks.rs`.

**Cost.** A new sink scans such a table once. It also refuses one that has been rewritten or restored from a dump since
the former sink.
