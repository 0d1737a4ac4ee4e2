# Leaving a poisoned log

**Problem.** Twins compute the same thing, so whatever kills one kills both, and again at every replay. An independent review found three
such things: a new view, a one-off query, and a few very wide rows in an append-only table. `DROP` was accepted and changed nothing, since
each worker died at the `CREATE` before it reached the `DROP`. A query could be withdrawn only by a working cell, and the rows could not be
deleted at all. Limits make each case rarer, but there will always be one that no limit foresaw, so the way out must need no worker.

## Views and queries

A cell that starts reads the catalog at the head of the log. Up to that tick it follows only the part of each catalog that is still there
at the head. That changes no other view's plan, since [plans follow from the catalog](plans-follow-from-the-catalog.md).

**Wrong guess.** We thought that this was all. It is for one cell, but not for several. When an operator that takes rows from other cells
starts, each cell sends it all its input, and after that only changes. If a dropped view started the operator and a surviving view came
to share it, a cell that leaves out the first starts it later than the other cells did. It then waits for ever, or takes changes for content.

| option | what it costs |
| --- | --- |
| Have every cell start again from the tables whenever one leaves something out | Any restart within seconds of a one-off query would recompute the whole cluster. |
| Build a dropped view after all if it shares such an operator | One harmless shared operator would keep the crash loop going. |
| Run just the shared operators, from the tick at which the dropped view started them | The dropped views must be planned, to find those operators. |

**Choice.** The last. The dropped views are planned only while some operator of this kind is needed at the head and not yet running, and
never by a lone cell. What is run is needed by a surviving view anyway. A cell takes no checkpoint and begins no query while it is leaving
something out, so neither ever sees the difference.

The head is read once. Following it as it moves would free a stuck worker without a restart, but an operator could then be started in the
middle of its life.

## Rows

| option | why not |
| --- | --- |
| Find the rows, and log them as deletes | Finding them takes a worker. A replay still meets them before their deletes. Plans over append-only tables have forgotten the rows that must take their place in a `max` or a top-k. |
| Have each table's operator apply the condition at the purge's tick | The last two again. |
| Give the table a new id, and load that from the log into running cells | Other tables' views would not pause. But cells would need a way to load a table while they run, in step with each other, and batches on their way would name the old id. |
| Replace the table's views, and have every cell start again from the log's tables, leaving the rows out as it reads | Every view is recomputed, not only those that read the table. |

**Choice.** The last, because it is made of parts that we had and had tested: replacing a view, starting a new build, and leaving out what
was dropped. The rows vanish from a replay *before* the purge's stamp, but only the replaced views could show that, and they are never built. Their
successors begin at the stamp, over a table that never held the rows, so no plan has to handle a delete. Other views come back with their
last minute of changes. While the workers are well, [a purge goes another way](purging-without-a-pause.md).

In a table with a key, a purged row has replaced its predecessor, so it is read as a delete of that key. The fold applies the condition to the
table's files when it reaches the tick. A row on which the condition fails is kept: a second purge can remove it, and nothing could bring it back.

Nothing here was chosen for speed, and none of the options was timed.
