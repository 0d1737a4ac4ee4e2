# A source loses a row from Debezium if a key that is `DEFERRABLE` is held by two rows for a moment

**How it showed.** One statement exchanged the keys of two rows in a table whose primary key is `DEFERRABLE`, and which has
`REPLICA IDENTITY FULL`. The table here then had only one of the rows, and nothing was refused. Release 0.1.0 does the same.
`UPDATE t SET id = id + 1` lost 2,999 of 3,000 rows. With the default identity, PostgreSQL 15 itself refuses to update such a table.

**Cause.** Debezium sends the changes one row at a time: the delete of key 1, the create of key 2, the delete of key 2 and the create
of key 1. Each delete is followed by a tombstone, unless those are turned off. The first create replaces the row that still has key 2,
and the second delete then removes it.

**The attempt.** Within a batch, the source passed over a delete and its tombstone if the key's previous record was a create of the same
transaction, and the delete's `before` was another row. It did not consult the table, whose row is the wrong one during a repeat.
Without `REPLICA IDENTITY FULL`, Debezium fills `before` with nulls or the columns' defaults, and no event says which identity applies. So the
value that differed also had to be other than null, and to vary among the transaction's deletes. That took 70 lines, and the reproduction passed.

We recorded Debezium 3.7 with and without tombstones, and gave each recording three times to the attempt. To imitate a crash of Debezium, we sent records again.

| upstream | before | with the attempt |
| --- | --- | --- |
| Two keys are exchanged. | 1 row lost | right in 5 runs of 6 |
| The same, and the whole transaction is repeated. | 1 row lost | right |
| The same, and its second half is repeated, or arrives in a later commit. | 1 row lost | 1 row lost |
| 3,000 keys are raised by one, on one partition or on four. | 2,999 lost | 8 to 31 lost |
| The keys of 20 rows that are otherwise equal are raised by one. | 19 lost | 19 lost |
| A second row is inserted with a key, and one of the two is deleted. | 1 row lost | 1 row lost |
| An ordinary key changes twice in one transaction, with either identity. | right | right |
| The same, but the row first moves from a table partition with the full identity to one with the default. | right | a deleted row stays |
| The same, with the full identity, but `ALTER COLUMN ... TYPE` rewrites the row in between. | right | a deleted row stays in 4 runs of 6 |

We undid it, because the last two rows are streams that are right without it and have no `DEFERRABLE` key. It also still lost rows silently,
and the number varied from run to run, as the ends of batches do.

**Why no fix can be complete.** Each of these pairs of histories has different right answers, and gives a source the same events, apart from
positions in the WAL, transactions' ids and times. We saw that in Debezium's records.

- The table has `(1, 'a')` and `(2, 'b')`. Either the keys are exchanged, or row 1 is deleted and row 2 gets key 1. In both, the last record
  of key 1 is a create of `(1, 'b')`, and that of key 2 is a delete or tombstone, with the same headers. Compaction keeps only those, so `'a'` is then nowhere in the topic.
- The table has `(2, NULL)`. With a `DEFERRABLE` key, one transaction inserts `(2, 'a')` and deletes the older row. With an ordinary key and the default
  identity, one transaction truncates the table, inserts `(2, 'a')` and deletes it. Debezium skips a truncation by default, so both topics have the create of `(2, 'a')`
  and the delete of `(2, NULL)`, without any compaction. The second is right today, and any reader that got the first right would get it wrong.

This does not rule out a fix for fewer cases. To hold across restarts and repeats, one would have to store both rows of a key and their positions
in the WAL, which changes a stored format, and to be told that the table's identity is full. We did not build that.

**Fix.** The source detects the case and does not repair it (`crates/connectors/src/kafka/source/shared_keys.rs`). A create from PostgreSQL that finds
its key taken, and is not a repeat, stops the source before it commits. A repeat is told by each partition's latest position, which is stored with
its offset. That is the pair in `source.sequence`, since `lsn` alone goes back when transactions overlap. The rows of a `COPY` share one position,
so the keys at the latest position are remembered in memory. Creates that follow a gap in a compacted topic are exempt, since their deletes may be gone.

| the create is | a key that two rows share | an older row that a truncation, a gap or a user left |
| --- | --- | --- |
| refused | The next delete removes the row, and the create is in the dead-letter table. | The stale row stays, which is worse than before. |
| a reason to stop (chosen) | No row is lost, and the table is stale until the user acts. | The same, for a harmless cause. |
| applied and copied (`on_divergence = 'continue'`) | As if it were refused. | The row is right, and there is a false alarm. |

We first made the last of these the default. But views were then declared complete without the lost rows, so that was only a warning.

**Cost.** A commit with new creates takes one lookup for each 4,000, and so needs a replica. A backlog of 600,000 creates without schemas
was read at 108,000 to 126,000 a second, against 125,000 to 212,000 before. Those are three runs of each, not alternated, of a development build on a
crowded machine, so they show only that the cost is within a factor of two.

**Test.** `a_create_is_reported_if_its_key_is_taken_unless_it_is_a_repeat` in `testing/program/cluster/kafka/sources.rs`, and
`events_that_show_a_lossy_setting_or_a_shared_key_are_set_aside` in `testing/program/cluster/kafka/debezium.rs`.

**What to do.** Move rows to unused keys first. An update upstream brings a lost row back. [A PostgreSQL source](../../docs/guides/postgres.md) does not use such a key.

**Since 0.5.0.** The source no longer guesses this from events. An exact source [has evidence of it](../debezium-by-evidence.md), and an inexact one does not look. The tests above have made way for those of `testing/program/cluster/kafka/debezium.rs` and `evidence.rs`.
