# Debezium's null for an unchanged large value is stored if the table lacks that value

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

**The second attempt.** We judged a change of key by the old row (commits dc8d87fe and d5b35846). Debezium marks the delete and the
create with headers, and gives both the same position in the WAL. The source measured the old row at the delete, remembered the last
20,000 changes of key in memory, and refused a create that had a null in place of a large value. We ran both builds against
Debezium 3.7, with 20 rows of each kind below. To force the order of commits, we also copied its records to two partitions, one after the other.

| the key changes, and `large` | before | one partition, or the delete in an earlier commit | four partitions | the create in an earlier commit |
| --- | --- | --- | --- | --- |
| is large and unchanged | 20 wrong | 20 refused | 15 to 19 refused, the rest wrong | 20 wrong |
| is null, small, replaced, or small and set to null | right | right | right | right |
| is large, and the same statement sets it to null | right | 20 refused | 15 to 20 refused, the rest right | right |
| is large, and another column is updated afterwards | 20 wrong | 20 refused, and then wrong | 20 wrong | 20 wrong |

In its review, Debezium sent 400 random steps for each of five tables, with no value left out, and every row was right. But three
other cases were worse than before. A repeat after a restart lost a row ([found-611](bug-found-611-repeated-change-of-key.md)), a column
that had been dropped upstream did too ([found-612](bug-found-612-change-of-key-after-a-dropped-column.md)), and an exchange of
`DEFERRABLE` keys lost both rows instead of [one](bug-found-614-deferrable-keys-that-are-exchanged.md).

We mended found-612, and then undid the whole attempt, which no release had. Found-611 lost its row even under `REPLICA IDENTITY FULL`,
the one setting with which no null had been wrong, so the attempt took away the remedy that we advise. And it gained little, since the
next update of a refused row finds no earlier value, and stores the null after all.

**Fix.** No reader can be right, so the source now refuses whatever is in doubt, and no longer consults the table. A null in such a column is refused in
an update without a `before`, and in a create with the header `__debezium.oldkey` unless the source has `replica_identity = 'full'`. That closes
all four ways, and deleted the estimates of sizes. It holds for existing sources too, which a check in `CREATE SOURCE` would not.

**Cost.** Real nulls are refused under the default identity, as in the table of the first attempt, but the cure is now complete: the shipped
configuration of Debezium sets the identity, and the option says so. An update that has a `before` is trusted without the option, so that users who
followed the former advice need do nothing for ordinary updates. That trust is misplaced if `before` comes from a key of over 2 kB, or from
`REPLICA IDENTITY USING INDEX` on more than the key. We ran neither.

**Test.** `a_null_is_refused_if_it_may_stand_for_a_large_value` in `crates/connectors/src/kafka/source/tests.rs`, and both tests with Debezium in
`testing/program/cluster/kafka/debezium.rs`.
