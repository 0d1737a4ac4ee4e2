# A change of key that Debezium repeats after a restart of the source can be refused, and its row lost (open)

**How it showed.** Row 1 had a large array, and rows 2 and 3 had null. Each key was raised by one. We restarted the engine and
repeated Debezium's records, as it does after a crash. Row 3 was then missing, and its create was among the refused records. That
happened with `REPLICA IDENTITY FULL`, and in a similar case without it. Without the restart every row was right.

**Cause.** The partial fix of [found-330](bug-found-330-null-with-no-earlier-value.md) brought it. That measures the old row at
the delete, and remembers the result only in memory. After a restart, the repeated delete of key 2 finds the large array of the row
that has that key by now. So the create of key 3 is refused, and the repeated delete before it has already removed that row.

**Why it is open.** We weighed three fixes, and built none of them.

| option | why not |
| --- | --- |
| Trust a null in the delete's `before` under `REPLICA IDENTITY FULL`. | The event does not say which identity the table has. Without it, Debezium also fills `before`, with nulls or stand-ins. |
| Take a create whose key is in the table for a repeat. | An earlier repeated event has deleted that key, as here. |
| Keep each partition's highest position in the WAL with its offset, and judge no change below it. | This is the likeliest fix. It changes the stored offsets, and must allow for transactions whose positions interleave. |

The fix of found-330 stays, because the bug that it mends is worse. That one stored a wrong null silently, at every change of the key
of such a row. This one needs a repeat, a restart and a key that is used again, and it leaves the row among the refused records.

**Test.** `testing/known_issues/connectors/found-611-repeated-change-of-key-is-refused.py` is expected to fail. It passes on the build
before that fix.

**What to do.** Update the row upstream, so that Debezium sends it again.
