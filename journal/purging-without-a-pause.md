# Purging without a pause

**Problem.** Every `PURGE` started all replicas again from the log's tables, since it was [designed for a poisoned log](leaving-a-poisoned-log.md). One row of a table that no view read
stopped every view for 292 s with 40 million scans held. A new retention stopped the table's views for 53 s at 20 million.

## Options

| option | verdict |
| --- | --- |
| Find the rows with a query, and log them as deletes. | A transaction holds only so many rows, and must keep other writers out of the table. Not built. |
| Have the table retract the rows at the purge's tick. | **Kept** as `PURGE IN PLACE`, for tables that take deletes or have a key. No view is replaced. It was the default at first, but it leaves the rows in the workers' files without bound. |
| The same for a table that only grows, with operators that refill from its slabs. | It alone would cost only the rows. But a top-k has forgotten its losers, and its input may be any join or filter of the table. Not built. |
| Plan those views again so that they take deletes, retract, and plan them back. | Two backfills, and the first keeps every loser. Not built. |
| Copy the table without the rows, and build its views on the copy as shadow views. | **Chosen**, also for a shorter retention. It needs to know nothing about plans, but costs the table and its views a second time. |
| Start every replica again. | **Kept** as `PURGE REBUILD`, and taken by itself if no replica is caught up. |

## Retracting

The worker searches a snapshot of the table as of the tick before, and feeds the table those rows as deletes, followed by the tick's batches without the purged rows. No operator knows of
purges. A replay retracts at the same tick, so a replica that restarts declares what its twin did.

A view that is stuck on the rows would never reach their deletes. So if one of the table's views is over 5 s behind, the table is copied instead, which replaces that view.

## Copying

This is [replacing a view](replacing-a-view.md), for all the readers of a table. The shadow views read the table's next revision before it is committed. That node starts from the running one,
follows its changes through the purge's filter, and steps at every tick so that its rows expire on time. The commit only redirects the batches to it. If no shadow view has
started it, the commit does, so nothing that happens to the shadow views can change an answer.

- Two purges may prepare the same revision at once, so the node's id includes a digest of the condition.
- The condition is not in the table's definition, as we first meant it to be. Each of 600 views holds a copy of that, and a list of 1,000 keys would have made a change of megabytes.
- A worker may publish the old index at the purge's very tick. So the table records that time, and a lookup at it runs as a query, as for a retention.
- If no view reads the table, a shadow view of one row tells the statement when the copy is done.

**A wrong guess.** The relay that fed a revision was at first dropped together with its node. In a fast replay of two purges, the second dropped the first's relay before that had finished, and the
table hung. The seeded test in `testing/engine/tests/purges.rs` found it with its first seed.

**Found on the way.** A relay puts deletes before upserts. If a wide tick added a row in one part and deleted it in another, an older version of the table could keep the row. The relay now [lets such changes cancel first](bugs/bug-found-951-a-relay-reordered-a-wide-tick.md).

## Figures

`bench/scripts/purges.py` ran against `serve --workers 2`, with Marrow's 600 views, 5 million scans held and 10,000 a second. Each figure is the worst in seconds, before and after, of one run on a machine whose load average was 60 to 120.

| step | the slowest of the 600 views | a view of another table | a write to another table | the statement |
| --- | --- | --- | --- | --- |
| purge a row of an unread table | 8.1 → 0.10 | 4.0 → 0.10 | 3.6 → 0.07 | 0.0 → 0.1 |
| purge 1,000 manifests, by retracting | 8.0 → 1.9 | 4.4 → 0.43 | 3.4 → 0.21 | 0.2 → 0.0 |
| purge the newest 1,000 scans, by copying | 17.4 → 2.0 | 10.6 → 0.30 | 10.3 → 0.19 | 0.2 → 21 |
| expire a tenth of the scans | 8.5 → 1.4 | 0.24 → 0.24 | 0.26 → 0.23 | 0.3 → 13 |
| lengthen the retention | 10.1 → 9.1 | 0.31 → 0.26 | 0.25 → 0.25 | 0.4 → 0.5 |

Repeated, the slowest view paused for 0.8 to 1.2 s when manifests were retracted, and for 0.6 and 0.8 s when scans were copied. On two shards of one thread, with 3 million scans and a worker killed
during the copy, it paused for 3.1 s and input for 0.3 s, and `VERIFY` of two views found no difference. So the target of 1 s holds for input and for other tables' views, and not reliably for the table's own.

With 20 million scans, retracting manifests paused views for 6.0 s and input for 3.8 s. The profile is led by the condition, and not by the scan: the meter charges each literal of an `IN` list for every row,
so a list of 1,000 is built again for every few hundred rows. That is not fixed.

In one trial, a value that was in two checkpoint files was in none 17 s after a purge by copying. No test checks that, and a disk block that is shared with other state is not erased.

## What is left

**A longer retention still pauses the table's views.** Its shadow would keep the rows that expire under the old retention while it is built, and they would come back at the commit. It could leave out
all rows that expire before a deadline, and be given those that are still alive at the commit. That needs a commit that the log refuses after the deadline.

With several shards, repeated rebuilds [still replay ever more](bugs/bug-found-673-repeated-purges-replay-ever-more.md). The condition may have no subquery, and nothing reports how far erasure has come.
