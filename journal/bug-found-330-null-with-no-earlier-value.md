# Debezium's null for an unchanged large value is stored if the table lacks that value (partly open)

**How it showed.** A row with a large `float8[]` was given another key. Debezium sent a delete and a create with null for
the array, and the null was stored. We have since seen the same with Debezium 3.7 in three more ways: the source began on a
topic that had been compacted, the update that set the large value had been refused, and a low `toast_tuple_target` put an
array of 30 elements out of line.

**Cause.** The event is the same as for a real null. The fix of [found-176](bug-found-176-null-for-an-unchanged-value.md) tells
them apart by the size of the earlier value, which in the first three cases the table lacks, and in the last is misjudged.

**The first attempt.** We took a create with the header `__debezium.oldkey` to be an update, and refused each such null unless the
table had the row. That took ten lines, and the reproduction passed. We ran both builds against Debezium, with the columns
`large float8[]` and `price numeric`, and undid the change, because it loses rows of ordinary streams.

| upstream | before | with the attempt |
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

**The partial fix.** A change of key can be judged by the old row (`crates/connectors/src/kafka/source/omitted.rs`). Debezium marks
its delete and its create with headers, and gives both the same position in the WAL. The source measures the old row at the delete,
since only there is the row known to be as it was at the change. It refuses the create if that has a null in place of a large value
which the delete's `before` lacks too. It remembers the last 20,000 changes of key in memory, so the delete may be in another
partition and an earlier commit. The value is not carried over, since the null may be real.

We ran both builds against Debezium 3.7, with and without schemas, and 20 rows of each kind below, while it wrote and on the finished topic. To force
the order of commits, we also copied its records to two partitions, one after the other.

| the key changes, and `large` | before | one partition, or the delete in an earlier commit | four partitions | the create in an earlier commit |
| --- | --- | --- | --- | --- |
| is large and unchanged | 20 wrong | 20 refused | 15 to 19 refused, the rest wrong | 20 wrong |
| is null, small, replaced, or small and set to null | right | right | right | right |
| was large in a deleted row with that key, and is null | right | right | right | right |
| is large, and the same statement sets it to null | right | 20 refused | 15 to 20 refused, the rest right | right |
| is large, and another column is updated afterwards | 20 wrong | 20 refused, and then wrong | 20 wrong | 20 wrong |

With `REPLICA IDENTITY FULL`, on one partition and on four, every row was right and none was refused.

**Cost.** A statement that changes a key and also sets a large value to null used to be applied, and is now refused, because its events
are the same as if it had left the value alone. The fix of found-176 has the same cost. The old row is deleted all the same, so the
table lacks the row until its next update. A change of key is also refused if the table still has a large value because the update
to null was refused. A commit with a change of key takes one lookup if the table has such a column.
The fix also brought [found-611](bug-found-611-repeated-change-of-key.md), which is open.

**What is still open.** The null is still stored in these cases.

- The create is committed before the delete is read. The old row is no evidence then, since changes to it may be yet to come.
- The source restarts between the delete and the create, or before Debezium repeats them, or over 20,000 changes of key lie between them.
- The row is updated after its create was refused, since the table has no earlier value. The refused record does say what to do.
- The topic has been compacted, an earlier update was refused, or `toast_tuple_target` is low, as described above.

**Test.** `a_change_of_key_is_refused_if_its_null_may_stand_for_a_large_value` in `testing/program/cluster/kafka/sources.rs`.
`testing/known_issues/connectors/found-330-debezium-sends-null-when-a-key-changes.py` shows the third open case, and is expected to fail.

**What to do.** With `REPLICA IDENTITY FULL` no value is left out. [A PostgreSQL source](../docs/guides/postgres.md) is not
affected, since PostgreSQL's own stream marks such a value.

**Review.** Debezium 3.7 sent 400 random steps for each of five tables, with both identities, on one partition and on four, and through
a partitioned table's root. They had chains and exchanges of keys, statements that change many keys, and ordinary updates, but no value was left out.
Every row was right and none was refused. Among 2,116 marked records, no two changes of key in one table had the same position in the WAL. Five changes
in Avro were judged rightly, and so were changes that were repeated without a restart. Three cases were worse than before the fix.
One is [found-611](bug-found-611-repeated-change-of-key.md), and one is [found-612](bug-found-612-change-of-key-after-a-dropped-column.md), which is fixed.
In the third, one statement exchanged two keys that are `DEFERRABLE`. That lost one of the rows before the fix too
([found-614](bug-found-614-deferrable-keys-that-are-exchanged.md)), and now the other row is refused as well. A commit that is tried again was only read, not run.
