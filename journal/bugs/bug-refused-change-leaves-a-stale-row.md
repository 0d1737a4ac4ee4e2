# A refused change event left a stale row

**How it showed.** A Kafka source set aside a change event from Debezium that did not fit, or a range of offsets that retention had removed, and went on. The table kept the old row, or lacked a new one,
and its views answered from that. Refusing the events of lossy settings had made this common.

**Options.**

| option | why not |
| --- | --- |
| Fail the table's readers, as a PostgreSQL source does. | A guard must be made with its table, and this table exists before its source. Nor can a gap be counted in rows. |
| Delete the stale row. | The views are as wrong without it. |
| Commit the refusal, and stop after it. | The table is wrong from that stamp, and an option such as `epoch_unit` can no longer rescue the record. |
| Stop before the record. | Chosen. The table stays at a state that it rightly had. |

The record is copied to the dead-letter table once, together with a note of its offset, so that its key and value can be seen and the alert fires.
A source of plain JSON goes on as before, since one bad scan must not stop the others.

**Updates that leave out large values** would have stopped every source whose upstream has the default replica identity. The earlier row has those values, so they are now taken from it
(`crates/connectors/src/kafka/source/partial_updates.rs`). A null that may stand for a large value is real if the earlier value was null, and in doubt otherwise.
That is unsound if compaction has removed the update which set the value, so a record that may follow a gap stays refused, and the offsets remember such gaps across restarts.
A small event may become a row of `max_row_size`, so a batch reserves that much for each. We did not time it.

**Left.** While Debezium repeats events after a crash, a repeated update has the latest large value until the later events have come again. If its row has been deleted since, the source stops.

**Tests.** `a_table_that_follows_debezium_does_not_pass_a_change_that_it_cannot_apply` and `an_update_takes_the_values_that_it_leaves_out_from_the_earlier_row` in `testing/program/cluster/kafka/sources.rs`.
