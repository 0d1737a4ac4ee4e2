# Debezium's repeated events took rows back

**Who found it.** The compiler of the list of known faults (a model).

**How it showed.** After a crash of Debezium, a row had earlier values for a moment.

**Cause.** Events were applied whatever their position.

**Fix.** An event is passed over if a later one of its key has been applied. The versions are in memory and bounded, so a restart of the source, or a repeat of over 200,000 rows, still shows the fault. A transaction may still span stamps.

**Test.** `a_table_follows_the_snapshots_and_the_order_of_its_events` in `testing/program/cluster/kafka/history.rs`.
