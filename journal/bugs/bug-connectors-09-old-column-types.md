# A sink rounded values into a column's old type

**How it showed.** After a view was replaced by one with wider types, the table had rounded numbers and dates in place
of timestamps.

**Cause.** The sink accepted any declared type, and PostgreSQL rounds silently on input.

**Fix.** Where a column's type is not the view's, the sink has PostgreSQL convert the values there and back before it
inserts them. If one changes, it fails and names the column, and no table changes.

**Test.** `a_sink_writes_no_value_that_its_column_would_round` in `testing/program/cluster/postgres/sinks.rs`.

**Cost.** One query for each such column and chunk of rows.
