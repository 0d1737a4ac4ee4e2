# Following Debezium's snapshots, order and schemas

What this entry says of snapshots and schemas has been [replaced by evidence](debezium-by-evidence.md). The order of the partitions is still as it says.

**Problem.** A source applied each event by itself. Reproductions with the real Debezium showed tables that stayed wrong after a second snapshot, new partitions or an `ALTER TABLE`.
No option was timed.

**What Debezium 3.7 sends**, as read from a topic. All reads of a snapshot have one `lsn`, and the first and the last are marked. A tombstone has no position. The first half of `sequence` is null after a snapshot.
A `numeric` without a precision is described differently in a snapshot and in the stream, so only a few of the database's types are compared.

| to replace rows at a snapshot | why not |
| --- | --- |
| Stop the source. | A restart of Debezium during its snapshot is an ordinary fault. |
| Empty the table when the snapshot begins. | Every view would fall to nothing and grow again, and sinks would deliver that. |
| Keep nothing, and read the snapshot again when it ends. | This was built first. The changes after the snapshot were applied before the old rows went, and the reproduction still found those 2 s later. |
| Keep the snapshot's keys in memory, and read it again only after a restart. | Chosen. It costs 20 to 40 bytes for each key, outside `--memory`, and a scan of the table's keys, during which the source applies nothing. |

| to order the partitions | why not |
| --- | --- |
| Finish the old partitions first. | Going from two to three also moves keys between the old ones. |
| Store each row's position. | Deleted rows would need theirs for ever, and plain JSON has none. |
| Drop what is behind a partition's latest position. | Transactions overlap in the WAL, and compaction may leave only the repeat of an event. A wrong guess loses a row. |
| Merge by Kafka's timestamps, and keep recent versions by key. | Chosen. It trusts the producer's clock. It costs a copy of each record, a request for the ends at most every 4 ms, and waiting while any partition is unavailable. |

| to know that a snapshot in several partitions has ended | why not |
| --- | --- |
| Wait for a silence. | A producer that stalls on one partition has live rows deleted. It is kept only for configurations without the count. |
| Wait for a later event in each partition. | A quiet table would keep deleted rows for ever, and a blocking snapshot that was cut short would pass. It now shortens that silence. |
| Stop, and have the user say so. | A healthy connector would stop. |
| Read Kafka Connect's offsets. | They may be in a file. |
| Have Debezium send notifications, which count each table's rows. | Chosen. It costs a topic, the right to read it, and a pass over it for each snapshot. A header says that a count will come, since the notification can be held up too. |

**Schemas.** To stop at every new column would be simplest, but adding one that is null is the commonest migration, and harmless. To stop at a column that no event has ever had would
forbid columns of the user's own. A wider type stops the source, since the event does not say whether `USING` changed the values.

**What no source can see.** Debezium's defaults drop truncations and turn a `NaN` into null before the topic (K12). A restored broker whose records before the offset are all gone has the
same id and the same offsets as one that was only cleaned (K7). [Leader epochs do not tell them apart](bugs/bug-K7-restored-broker-hides-records.md).
