# Debezium's null for an unchanged large value overwrote it

**How it showed.** An update of another column overwrote a large `float8[]` with null.

**Cause.** Debezium has no placeholder for `numeric`, `bit varying` and most arrays, and sends null where PostgreSQL has
left a value out. We compared the events of Debezium 3.7 for `SET version = 2` and for `SET version = 2, large = NULL`.
They differ only in their times, transaction ids and positions in the WAL, so no reader can apply both rightly.

**Fix.** Both are refused, but only if the earlier value may have been out of line
(`omitted.rs`, last in d54c0a1c, which [a stricter rule](bug-found-330-null-with-no-earlier-value.md) has replaced). Before a commit, the source looks up the rows of the updates that have
no `before` and a null in such a column, and follows them through the commit's records. PostgreSQL moves a value out only
if it has more than 24 bytes and is the largest in a row of more than 2 kB. So a value is in doubt if its size times the
number of the event's columns, plus the row's numerics, passes that.

One case stayed open, as [found-330](bug-found-330-null-with-no-earlier-value.md). If the table does not hold the earlier value, there is nothing to go by. That is so after
a change of the key, which arrives as a delete and a create on any two partitions, and when the source began after the
row was created. Refusing every such null would refuse most rows of a compacted topic that have one. The estimate of the
size also assumes PostgreSQL's default storage settings, and that Debezium sends most of the columns.

**Test.** `a_null_is_refused_if_it_may_stand_for_a_large_value` in `crates/connectors/src/kafka/source/tests.rs`.

**Cost.** A real update of such a value to null is refused too, as are later updates of that row, until the table has
`REPLICA IDENTITY FULL`. A commit with a null in such a column takes one lookup, and so needs a replica.

**Review.** A second reader ran Debezium with an array just large enough to be out of line, one that had grown, a small one set
to null, a row that was deleted and inserted again, and `REPLICA IDENTITY FULL`. Each was applied or refused rightly. A wrong
null was still stored after a refused update, and with a low `toast_tuple_target`. Both belong to found-330.
