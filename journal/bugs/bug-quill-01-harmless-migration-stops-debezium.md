# A migration that changed no stored value stopped a Debezium source

**Who found it.** The tester of the newest fixes (a model). The fixes of relay-01 and relay-03 had brought it in.

**How it showed.** A `varchar` was widened, or a column that the table here lacks was dropped, under traffic on four partitions or just before Debezium was killed. The source stopped, and asked for a new snapshot. `DROP EXPRESSION` of an earlier column stopped it too.

**Cause.** An older event that is read after a newer one looks like a change back. The guard against that was set only by a change of names or places, and knew only milliseconds, which a whole transaction shares. And a column that appeared in the middle was always taken for a renamed one.

**Fix.**

- Any change of the columns, and the first event too, notes its time of commit and its position in PostgreSQL's log. `ALTER TABLE` locks out all writers, so these order the schemas. An earlier event is neither compared nor kept, but its values in columns that are left out still count.
- Where the order is unknown, a shorter length counts only once a surely later event shows it. That is so for events of the same time from other databases, and for a stream that goes on from before a snapshot.
- A column in the middle explains the move of those behind it if no column is gone, it had a value before the update without having a default, and its type is not that of the column whose place it took.

**Cost.** The stored history gains one optional member, `changed_lsn`. These cases remain:

- After `DROP EXPRESSION` the events are those of a replaced column if the first is an insert, or if the column is null in it, cannot be null, or has the next column's type. The source then still stops. It also stops if a column that is not stored is dropped where the order is unknown.
- A column that is renamed and given another type, while a new one takes its name, type and the next place, all between two events, looks like a revealed one.
- If a column is cut and widened again, and every event between the two is overtaken by a later one from another partition, the cut is not seen. The same holds if there is no such event.

**Test.** `a_source_takes_neither_an_older_event_nor_a_revealed_column_for_a_change_of_its_rows` in `testing/program/cluster/kafka/history.rs`. Without the fix, all seven of its harmless cases stop.

**Since 0.5.0.** The source no longer guesses this from events. An exact source [has evidence of it](../debezium-by-evidence.md), and an inexact one does not look. The tests above have made way for those of `testing/program/cluster/kafka/debezium.rs` and `evidence.rs`.
