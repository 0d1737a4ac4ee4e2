# Debezium's repeated events took rows back

**Who found it.** The compiler of the list of known faults (a model).

**How it showed.** After a crash of Debezium, a row had earlier values for a moment.

**Cause.** Events were applied whatever their position.

**Fix.** An event is passed over if a later one of its key has been applied. The versions are in memory, and the offsets hold the latest of them. If an event precedes that after a restart, the source reads the last 200,000 records of each partition again to recall them. A repeat of more rows still shows the fault. A transaction may still span stamps.

**Attempt.** A build needed no memory of keys, since it passed over every event that precedes the latest applied. It was given what compaction leaves of the events 1 and 2 and a repeat of 1, and lost row 1 for good. That is worse than going back for a moment.

**Test.** `a_table_follows_the_snapshots_and_the_order_of_its_events` and `a_source_recalls_what_it_did_not_see_and_its_readers_are_told_what_they_lack` in `testing/program/cluster/kafka/history.rs`. It was seen to fail with this fix taken out.
