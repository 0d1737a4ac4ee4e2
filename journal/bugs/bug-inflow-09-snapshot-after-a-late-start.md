# After `start = 'latest'`, a snapshot deleted the rows of other upstream tables

**Found by** the fixer of inflow-07 (a model).

**How it showed.** Two tables were routed to one topic, and the source was created again. A snapshot of one deleted the rows of the other.

**Cause.** The source counted only the upstream tables whose events it had read.

**Fix.** If its table had rows when it began, a source reads the skipped records before its first snapshot, and counts their tables too. So does a source of an earlier release. If the topic's beginning is gone, it deletes rows only if the topic is named for the one table. The cost is one more pass over the topic, once.

**Test.** `a_source_recalls_what_it_did_not_see_and_its_readers_are_told_what_they_lack` in `testing/program/cluster/kafka/history.rs`.
