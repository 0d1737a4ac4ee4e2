# A source ended the process if its table once had a lateness

**How it showed.** After `ALTER TABLE ... RESET (lateness)`, a PostgreSQL source met an old row and aborted every
gateway, at every start.

**Cause.** A lateness that has been reset leaves its cutoff in `former_limits`. The staging table copied those, so the
log refused the row, which `commit_rows` held to be unreachable.

**Fix.** A staging table is a new table, and gets no former lateness or earliness. A loaded table that has one is loaded
again. `commit_rows` returns an error, before it commits, for any table that could refuse a row.

**Test.** `a_table_whose_lateness_has_been_reset_takes_rows_of_any_age` in
`testing/program/cluster/postgres/changes.rs`.

**Cost.** None.

**Review.** Eleven tables with an event time were sent rows from the year 1 to 900 years ahead, with null and `infinity`,
through a snapshot, the stream, a kill and another snapshot. Some had a lateness, an earliness or a retention that had been
reset, one of them twice and one under a view. The process never ended, and each table had the rows that fit and had not
expired. No limit could be given to a table that had a source, even a paused one.
