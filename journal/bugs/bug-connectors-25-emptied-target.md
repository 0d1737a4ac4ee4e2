# A sink resumed into a table that no longer had its rows

**How it showed.** A table that was made again by hand, or an unlogged one that a crash had emptied, got only the later
changes. Two views with long names shared a table.

**Cause.** The progress row was trusted by name, as in [leads-01](bug-leads-01-sink-takes-a-users-table.md).

**Fix.** A table without the sink's index is loaded anew, and so is one whose count of rows is not the view's. Unlogged
tables and names of over 63 bytes are refused.

**Test.** `a_sink_resumes_only_into_tables_that_still_have_its_rows` in `testing/program/cluster/postgres/sinks.rs`.

**Cost.** A sink counts the rows of its tables when it starts.
