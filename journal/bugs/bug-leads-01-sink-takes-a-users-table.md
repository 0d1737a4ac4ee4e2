# A new sink deleted the rows of a user's own table

**How it showed.** A sink and its table were dropped, and the application made a table of that name. A later sink
deleted all its rows.

**Cause.** The row in the progress table outlives its sink and its table, and was trusted by name.

**Fix.** A table with rows is taken only if it also has a sink's index, which goes with the table and which the tables
of 0.1.0 have too. Each transaction locks the tables, and checks that they still have the files that the instance began
with.

**Test.** `a_table_that_only_has_the_name_of_a_sinks_table_keeps_its_rows` in
`testing/program/cluster/postgres/sinks.rs`.

**Cost.** One more round trip for each transaction.
