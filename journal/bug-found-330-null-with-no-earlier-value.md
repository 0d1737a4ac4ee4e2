# Debezium's null for an unchanged large value is stored if the table lacks that value (open)

**How it showed.** A row with a large `float8[]` was given another key. Debezium sent a delete and a create with null for
the array, and the null was stored. We have since seen the same with Debezium 3.7 in three more ways: the source began on a
topic that had been compacted, the update that set the large value had been refused, and a low `toast_tuple_target` put an
array of 30 elements out of line.

**Cause.** The event is the same as for a real null. The fix of [found-176](bug-found-176-null-for-an-unchanged-value.md) tells
them apart by the size of the earlier value, which in the first three cases the table lacks, and in the last is misjudged.

**The attempt.** We took a create with the header `__debezium.oldkey` to be an update, and refused each such null unless the
table had the row. That took ten lines, and the reproduction passed. We ran both builds against Debezium, with the columns
`large float8[]` and `price numeric`, and undid the change, because it loses rows of ordinary streams.

| upstream | as it is | with the attempt |
| --- | --- | --- |
| The key changes, and `large` is large. | wrong null | refused |
| The key changes, and `large` is null. | right | refused |
| The key changes with `REPLICA IDENTITY FULL`, and `price` is null. | right | refused |
| A compacted topic has only an update, and `large` is large. | wrong null | refused |
| A compacted topic has only an update, and `large` is null. | right | refused |
| A compacted topic has only an update, and `price` is null. | right | refused |

**Why no fix can be complete.** In the fourth and fifth rows the topic holds one event for the key, with the same `op`,
`before` and `after`. The manual says that the one is refused and that the other becomes an upsert, and a source sees nothing
but the topic. So any reader either stores the wrong null, or refuses every row of such a topic that has been updated and has
a null `numeric`, with or without any large value.

A change of key alone could sometimes be told apart by the old row, which we did not build. The delete and the create may be
in different partitions and commits, in either order, so the old row may be gone, or not yet as it was at the change. And
once the create has been refused, the row's next update finds no earlier value, and stores the null after all.

**Test.** `testing/known_issues/connectors/found-330-debezium-sends-null-when-a-key-changes.py` is expected to fail.

**What to do.** With `REPLICA IDENTITY FULL` no value is left out. [A PostgreSQL source](../docs/guides/postgres.md) is not
affected, since PostgreSQL's own stream marks such a value.
