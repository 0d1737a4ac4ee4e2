# A sink carried on in a topic that had been made again

**How it showed.** A topic was deleted and created again while its sink ran. The new topic got only the later changes,
in every format, and the sink was `running`. A restart did not mend it.

**Cause.** The brokers let a producer carry on in the new topic. The checksums in the new records counted the rows of
the old one, so the next instance trusted them.

**Fix.** A transaction is not committed if one of its records was given an offset before the known end of its partition.
A keyed sink, which sends nothing while its view is still, also asks for the ends every 5 s. The next instance then
finds that the topic lacks the view's rows, and sends them.

**Test.** `a_topic_that_is_made_again_under_a_running_sink_gets_the_whole_view` in
`testing/program/cluster/kafka/sinks.rs`.

**Cost.** A keyed sink makes one request for each partition every 5 s, and so says `failing` when the brokers are out of
reach even if it has nothing to send.
