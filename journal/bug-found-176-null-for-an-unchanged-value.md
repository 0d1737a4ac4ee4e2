# Debezium sends null for an unchanged large value, which is still open

**How it showed.** An update of another column overwrote a large `float8[]` with null.

**Cause.** Debezium has no placeholder for `numeric` and for some arrays, and sends null where PostgreSQL has left a
value out.

**What was tried.** We compared the events of Debezium 3.7 for `SET version = 2` and for `SET version = 2, large =
NULL`. They have the same schema, a null `before` and the same `after`, and differ only in their times, transaction ids
and positions in the WAL. So no reader of the topic can apply both rightly.

What is left is to refuse both. Refusing every update that has no `before` and a null in such a column would stop
ordinary tables. Refusing only those whose stored value is large needs a read of the table before each commit, and still
refuses good updates. Size is also a weak sign, since PostgreSQL may move a value of a few dozen bytes out of a wide
row. That was not built.

**Test.** `testing/known_issues/connectors/found-176-debezium-sends-null-for-an-unchanged-value.py`, which is expected
to fail.
