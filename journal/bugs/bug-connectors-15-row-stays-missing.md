# A row that had come to fit stayed missing

**How it showed.** An update corrected a row that was set aside, or brought it inside a row filter, and left its large
value alone. The row was refused, at that update and at each later one.

**Cause.** PostgreSQL does not send such a value, and the table here did not have the row to take it from.

**Fix.** If the rest of the row fits, the source takes a snapshot. An instance does so once for a row, so that a row
whose large value is what does not fit causes no snapshot at each update.

**Test.** `a_row_that_comes_to_fit_arrives_with_the_large_value_that_its_update_leaves_out` in
`testing/program/cluster/postgres/sources.rs`.

**Cost.** A snapshot for each such correction, unless the replica identity is full.
