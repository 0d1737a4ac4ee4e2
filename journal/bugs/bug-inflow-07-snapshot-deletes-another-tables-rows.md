# After the upgrade, a snapshot deleted the rows of another upstream table

**Found by** the tester of the fixes (a model).

**How it showed.** Two tables were routed to one topic, which 0.3.0 had read. A snapshot of one then deleted the rows of the other, which had been quiet.

**Cause.** The fix of connect-04 counts the upstream tables that have had events, and 0.3.0 had kept no count.

**Fix.** A source of an earlier release replaces rows only if its topic has the name that Debezium gives to that one table. Otherwise it deletes nothing, and stops.

**Test.** `a_routed_topic_that_an_earlier_release_has_read_may_have_several_tables` in `crates/connectors/src/kafka/source/history.rs`.
