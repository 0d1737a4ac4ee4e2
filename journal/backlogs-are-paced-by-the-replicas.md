# Backlogs must not make live rows late

**Problem.** Fifty trucks may each upload 80,000 old scans in the same second. All must be applied within 30 s, and no live
row may wait a second. A stamp commits the cells to the work, so the sequencer is the last place to hold it back.

**Options**, by arithmetic, for a cell that takes 2 ms over a thousand rows:

| option | live rows queue behind | all fifty are in after | what it costs |
| --- | --- | --- | --- |
| admit them as they come | 8 s of work | 8 s | misses the goal |
| a fixed 150,000 rows a second | 160 ms | 27 s | too fast for slower cells, and a bulk load into idle ones crawls |
| one helping at a time, the next when a cell has applied it | 160 ms | about 9 s | cells must report |

**Choice.** The last. It has no rate to tune, and cells had to report anyway for overload. Backlogs have segments of their
own, so that they can wait while live segments go past. The test `live_rows_overtake_backlogs_which_go_at_the_cells_pace`
runs that cell on a paused clock, with ten backlogs beside live traffic: no live batch waits over 65 ms for its stamp, and
the last backlog is admitted within 1.9 s.

Lag is counted in ticks and rows, not in time. After an outage the first tick jumps by the length of the outage, and a cell
that is one tick behind would look seconds late. The fastest twin counts, and a cell that has been silent for a second
doesn't, so a dead or rebuilding twin throttles nobody.

When the cells lag, rows are first held and only later refused. A client that creates 600 views and then inserts a row
should wait for a moment, not be told that the server is overloaded.

**What fifty real trucks showed.** Reading the code against that load, we found four faults that ten had not.

| fault | cure |
| --- | --- |
| Every backlog was written at once, grew too old to admit after 4 s, was written again, and was refused after 12 s | A gateway has 150,000 such rows in segments at most. The rest queue in its memory, for up to 30 s. |
| A client that gave up and resent left its first copy in the queue, and each copy used up a helping | Abandoned requests leave the queue, and duplicates count for nothing. |
| A truck that sent 2,000 rows at a time was not a backlog at all | Late rows go with live ones only while a gateway has few. |
| Large bodies could take all of a gateway's memory for requests, and live rows then got 429 | A request must leave eight times its size free, up to a quarter of the whole. |

Treating every late batch as a backlog would be simpler, but a scanner whose clock is 11 s slow would then queue behind all the
trucks. So a late batch may take half of what is left of an allowance of 20,000 rows, as a port takes its share of a switch's
buffer: large ones overflow, and small ones always find room. Helpings also double while a cell digests them within a tick, or
no cluster, however large, could load more than a million rows a second.

**Result.** `deltaflow bench --rate 400000 --trucks 50` on a quiet 32-core machine, one run each, answers right.

| engine | live p50, ms | p99 | worst | slowest backlog, s |
| --- | --- | --- | --- | --- |
| one process, commit 77243d7 | 155 | 461 | 577 | 9.8 |
| twelve nodes, commit 13ed5d4, whose dataflow is faster | 94 | 200 | 294 | 4.2 |

**Bulk loads.** A helping that takes the cell a little over a tick was followed by most of a tick of idleness, since the next is admitted only at a tick. Loading
ran at 400,000 to 550,000 rows a second on an 8-core VM, with the workers a third busy. So while under a sixth of the rows are live, and the cell has not been more than
eight ticks behind of late, a second helping may wait at the cell. Loading then ran at about 900,000. A live row may meanwhile queue behind two helpings.

**Limit.** A batch has one stamp, so one helping is at least one whole batch: up to 100,000 rows.
