# A source loses a row from Debezium if a key that is `DEFERRABLE` is held by two rows for a moment (open)

**How it showed.** One statement exchanged the keys of two rows in a table whose primary key is `DEFERRABLE`, and which has
`REPLICA IDENTITY FULL`. The table here then had only one of the rows, and nothing was refused. Release 0.1.0 does the same.

**Cause.** Debezium sends the changes one row at a time: the delete of key 1, the create of key 2, the delete of key 2 and the create
of key 1. The first create replaces the row that still has key 2, and the second delete then removes it.

**Why it is open.** No fix has been tried. A delete could be passed over if its `before` differs from the table's row. But the tombstone
that follows it has only the key, and compaction keeps nothing else for that key, so such a topic itself no longer has the row.

**Test.** `testing/known_issues/connectors/found-614-deferrable-keys-that-are-exchanged.py` is expected to fail.

**What to do.** Move one row to an unused key first. [A PostgreSQL source](../docs/guides/postgres.md) does not use such a key.
