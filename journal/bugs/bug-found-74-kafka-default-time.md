# A Kafka source took `DEFAULT now()` from its gateway's clock

**How it showed.** It was found by reading, as a sibling of [http-14](bug-http-14-wrong-clock-dates-default-times.md).
On a gateway whose clock was behind, records whose event time is a default would be set aside as late, or expire.

**Cause.** The decoder was given no time, and so read the machine's clock.

**Fix.** Records are decoded as of the latest commit time that the gateway has read. If the head of the log is more than
4 s past that when their commit begins, as after an outage, they are decoded again.

**Test.** `a_default_time_is_the_time_of_the_log_even_just_after_it_has_leapt` in
`crates/connectors/src/kafka/source/tests.rs`.

**Cost.** In a source, `now()` has whole milliseconds and trails the clock by up to a tick.
