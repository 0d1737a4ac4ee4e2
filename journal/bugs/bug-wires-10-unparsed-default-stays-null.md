# A column that was added with an array for its default stayed null

**Who found it.** The tester of the connectors (a model).

**How it showed.** The old rows were null behind Debezium, and the source ran on. So it did after some changes of scale.

**Cause.** Debezium leaves a default that it cannot parse out of its schema, and few types had their scales compared.

**Fix.** The source stops when an update's `before` has a value in a new column and the table has none. The scales of times, intervals and arrays are compared, since Debezium 3.7 gave the same for 15 such types in a snapshot and in the stream.

**Left.** Until an older row is updated, the topic is the same as if the column had no default and each insert had given that value. The tester also saw no stop at a wider `char(n)`, or at a renamed label within an array or a domain. Those were not tried, and the guide lists them with follow-22.

**Test.** `a_source_stops_at_a_change_of_schema_that_may_have_changed_other_rows` in `testing/program/cluster/kafka/history.rs`. It was seen to fail with this fix taken out.
