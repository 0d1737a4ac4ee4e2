# What a sink into a table has missed

**Problem.** A sink that ignores deletes must write every row that its view ever has. When it could not follow the feed, it computed the view from the rows that the log had held back from expiry, all at once.
That misses a row which a delete or a later row took out ([facts-04](bugs/bug-facts-04-catching-up-misses-deleted-rows.md)). The options were weighed by reading the code, and were not timed.

| option | verdict |
| --- | --- |
| Keep the log's ticks from the sink's offset on, and replay them. | This was our first plan, for every absence. But a purge promises that no file has its rows after three minutes, and a paused sink would keep them for as long as it liked. The log also lists every segment at each sweep, and is made for two hours of them at most. |
| Pin the view's history. | A purge or a replacement ends it, and it is in no backup. |
| **A paused sink follows its view into a table without a name.** | Chosen for pauses, which are the only absences that users make long. It has one row for each key, is in backups, and takes the same purges as the sink's table. The log no longer holds expired rows for a paused sink. |
| **Replay the ticks that the log has anyway.** | Chosen for the rest: the moment before a purge, a replacement, a `TRUNCATE` or a new constraint, and a short suspension. The view's definition and its tables are those of each tick. |
| Compute from the held rows. | Kept for absences beyond the ticks. The sink now records that it may have missed rows, unless the query shows that it cannot have. |

A spool is read by a query, whose answer may take 256 MiB, so a larger one is read in parts by its keys' hashes. One of 300 MB was moved in 12.5 s, in one run of the `dev` profile.

**Most purges need no replay.** A replay has one gateway read the view's tables. If only tables that just grow were written in the gap, and the table's key is made of columns that the view never loses
(`crates/connectors/src/table_sink/stable_columns.rs`), the view's present rows replace whatever was missed. That is so for a latest row by key, even when it is joined to a table that did not change.

**A row that does not fit** stopped the sink until it was purged ([facts-06](bugs/bug-facts-06-expired-row-stops-a-sink.md)). To stop until it expires would withhold every other row for eight hours, and make the absence too long for the ticks.
So it is passed over at once, and the sink shows the error for as long as the view has the row. We decided against a dead-letter table, since no purge would reach the values in it.
A row that breaks the view still stops the sink, since the view then has no answer. Once it has expired, the other rows get what a purge of it would have given them.

**A wrong guess.** The replay at first left out only the rows of a table's own purges. A `TRUNCATE` makes another table, so a row that was truncated and then purged was written after the purge.
The seeded test in `testing/program/api/kept_facts.rs` found that once its sink was slow enough. A purge now applies to the tables whose place its own has taken.

**What is left.** A view that is suspended or broken for longer than the log keeps its ticks, which is at least 70 s, had no rows that a sink could follow. A restored log has no ticks before its backup. In both cases the sink at first went on and said `missed`.

**It now stops instead.** No design above finds those rows, since nothing has them any more. But a table that goes on past a gap looks whole to its readers, and a note in `SHOW SINKS` does not reach them.
So the sink keeps its table at the last time that was whole, until `on_divergence = 'continue'` lets it go on, as a Debezium source does. The cost is one more step after a restore, or after a bad row in a keyed table.
A sink whose query cannot lose a key other than by expiry never stops for this.
