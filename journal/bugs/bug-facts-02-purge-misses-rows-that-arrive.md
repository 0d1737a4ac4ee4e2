# A purge left rows in a sink's table that arrived while it ran

**How it showed.** Four clients inserted rows while four purges removed them. The sink's table kept 32 rows that the view had lost, and so did a table that was filled from that one.

**Cause.** The purge found its keys at one time and committed later. The sink went on writing in between.

**Fix.** The statement first records a hold in its lease on shadow views, and then searches. A sink commits only after it has seen a catalog without that hold which is at least as recent as its rows, so the table has nothing from after the search.
The purge commits only while the hold is in force, and searches again if it has lapsed. To pause the sinks would have left them paused if the gateway died, and a lease on the tables lasts only 3 s and stops their input.

**Test.** `rows_that_arrive_while_a_purge_runs_leave_the_table_if_they_leave_the_view`, in `testing/program/api/table_sinks.rs`.
