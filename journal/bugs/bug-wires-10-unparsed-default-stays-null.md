# A column that was added with an array for its default stayed null

**Who found it.** The tester of the connectors (a model).

**How it showed.** The old rows were null behind Debezium, and the source ran on. So it did after some changes of scale.

**Cause.** Debezium leaves a default that it cannot parse out of its schema, and few types had their scales compared.

**Fix.** The source stops when an update's `before` has a value in a new column and the table has none. The scales of times, intervals and arrays are compared, since Debezium 3.7 gave the same for 15 such types in a snapshot and in the stream. So are the lengths of `char(n)` and its arrays.

**Left.** Until an older row is updated, the topic is the same as if the column had no default and each insert had given that value. Debezium 3.7 also goes on listing an enum's old labels after a rename: until an event has the new label, and within an array or a domain even then. Those events are what a label that was added would give. `testing/known_issues/sources/wires-10-debezium-hides-a-default-or-a-label.py` is expected to fail.

**Test.** `a_source_stops_at_a_change_of_schema_that_may_have_changed_other_rows` in `testing/program/cluster/kafka/history.rs`. It was seen to fail with this fix taken out.

**Since 0.5.0.** The source no longer guesses this from events. An exact source [has evidence of it](../debezium-by-evidence.md), and an inexact one does not look. The tests above have made way for those of `testing/program/cluster/kafka/debezium.rs` and `evidence.rs`.
