# Two sinks wrote one topic in turns

**Who found it.** The tester of the connectors (a model).

**How it showed.** One named its broker `127.0.0.1` and the other `localhost`. The second deleted the rows of the first, and both ran.

**Cause.** The clash was found only by the text of the brokers, as in pipes-08.

**Fix.** Before a sink takes its topic, it asks the brokers of each older sink with a topic of that name for their addresses, and fails if one is among its own. The cluster's id was not used, since images of Kafka come with a fixed one.

**Left.** It sees no clash if the two use different listeners, or if the older sink's brokers do not answer. It then waits 10 s for those at each start.

**Test.** `a_sink_does_not_take_anothers_topic_under_another_name_of_its_brokers` in `testing/program/cluster/kafka/sinks.rs`. It fails with the program as it was before the fix.
