# A node is named by its table's columns

**Problem.** `ALTER TABLE ... ADD COLUMN` changes the hash that names the table's node, and with it the name of every node downstream. Checkpoints
find state by those names, and joins read the table's own arrangement, whole rows and all.

**Options.**
| option | standing views | what it costs |
| --- | --- | --- |
| start every cell again from the log's tables | stop until all are rebuilt | the longest outage that we have |
| plan them all again over the wider table | stop until each has caught up | a plan that changes under a view, in the feed and between cells |
| keep new columns in a hidden table, and join | untouched | no key to join on in a multiset |
| a second node, with both fed what is sent | untouched | wrong: see below |
| a second node, with the old one following its changes | untouched | a copy of the table for each shape that is read |

**Choice.** The last. One rule covers the change itself, a start from the log's tables, and a query that was bound a moment too early: a table's node
that begins empty takes its rows from whichever shape is running. In the log nothing is rewritten. Rows are padded with nulls as they are read, from a
segment, from Parquet or from changes that were set aside.

**Wrong guesses.**
- Feeding both nodes the same batches, less a column, is right for keys and for appends. But with `(1, 5)` in a multiset, deleting `(1, NULL)` does
  nothing, and its projection deletes `(1)`.
- A table with no key is placed by all its columns, so one more would have moved every row. The change now sets `partition_by` to those that it had.
- A writer took a table that it knew to have the columns that it knew. The simulation sent it wider rows within 200 schedules.

**How we know.** `testing/engine/tests/writes/columns.rs` plays the same batches to a table that gains columns, in cut cells that crash and change size, and to one
that always had them. 300 seeds give the same changes at every time. Copying 5 million rows on 4 workers held up a read for 114 and
129 ms (`bench/scripts/changing_rows.py`, `ca0dded`).

**Look again** if tables are altered often. Most readers of an old shape need only its changes, and so could do without its copy.
