# Two sinks wrote one topic in turns

**Who found it.** The tester of the connectors (a model).

**How it showed.** One named its broker `127.0.0.1` and the other `localhost`. The second deleted the rows of the first, and both ran.

**Cause.** The clash was found only by the text of the brokers, as in pipes-08.

**Fix.** The first fix compared the addresses that the brokers give as their own, which differ between listeners. Sinks now compare their topics' ids, and each records its own in the log before it writes, so the clash
is also seen while the first sink's brokers do not answer. The cluster's id was not used, since images of Kafka come with a fixed one.

**Left.** Brokers before Kafka 2.8 have no ids. A new sink waits 10 s for the brokers of an older namesake that do not answer, but only until it has recorded its topic.

**Test.** `a_sink_does_not_take_anothers_topic_under_another_name_of_its_brokers` in `testing/program/cluster/kafka/sinks.rs`. It fails with the program as it was before the fix.
