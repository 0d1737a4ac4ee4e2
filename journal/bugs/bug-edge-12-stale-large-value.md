# An update took a large value from an outdated row

**Who found it.** The tester of the clients and connectors (a model).

**How it showed.** A row had a new version and an old body.

**Cause.** The update before it had been refused as too early, which does not stop a source.

**Fix.** No value is taken from the table while the dead-letter table has such a record of the key. A user who deletes that record without mending the row lifts the check.

**Test.** `a_table_follows_the_snapshots_and_the_order_of_its_events` in `testing/program/cluster/kafka/history.rs`.
