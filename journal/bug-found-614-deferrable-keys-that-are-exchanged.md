# A source loses a row from Debezium if a key that is `DEFERRABLE` is held by two rows for a moment (open)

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

**Test.** `testing/known_issues/connectors/found-614-deferrable-keys-that-are-exchanged.py` is expected to fail.

**What to do.** Move rows to unused keys first. An update upstream brings a lost row back. [A PostgreSQL source](../docs/guides/postgres.md) does not use such a key.
