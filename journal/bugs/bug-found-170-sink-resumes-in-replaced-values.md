# A sink carried on in a table whose values had been replaced

**How it showed.** A column of a sink's table was narrowed, so that PostgreSQL rounded its values, or it was dropped and
added again, or the table was truncated and given as many other rows. The values stayed wrong, and the sink was
`running`.

**Cause.** A new file ended the instance, but the next one resumed if the count of rows was right. A dropped column was
not noticed at all.

**Fix.** The checksum in the row of progress covers the table's file and the id of the sink's index, which goes with any
of the view's columns. Each transaction checks that the index is still there.

**Test.** `a_sink_does_not_carry_on_in_a_table_whose_values_have_been_replaced` in
`testing/program/cluster/postgres/sinks.rs`.

**Cost.** `VACUUM FULL`, `CLUSTER` and `REINDEX CONCURRENTLY` make the sink load its tables again, and so does the
upgrade.
