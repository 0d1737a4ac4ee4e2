# A column that was renamed behind Debezium became null

**Who found it.** The tester of the connectors (a model).

**How it showed.** A sum fell from 60 to 30 as rows were updated.

**Cause.** A column that no member named got its default.

**Fix.** The source commits the columns of the last event with its offsets, and stops if one of the table's has gone. An earlier test that expected the null now expects the stop first.

**Test.** `a_source_stops_at_a_change_of_schema_that_may_have_changed_other_rows` in `testing/program/cluster/kafka/history.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
