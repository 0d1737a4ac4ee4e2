# Two sinks wrote one table in turns

**Who found it.** The tester of the connectors (a model).

**How it showed.** `north.totals` and `south.totals` went to one server under two of its names, and both sinks ran.

**Cause.** The clash was found only by the text of the host.

**Fix.** The progress table notes each table's view in a new column, `view_name`. A sink fails sooner than take the table of a view that a sink still writes. It cannot tell if another user owns a progress table that lacks the column. The check does not compare the databases' names, since a pooler can give one database two. So it also fails a sink whose table's former view is now written to another database, and its message gives the cure.

**Test.** `a_sink_does_not_take_anothers_table_under_another_name_of_its_server` in `testing/program/cluster/postgres/targets.rs`. It [was seen to fail](../tests-seen-to-fail.md) without the fix.
