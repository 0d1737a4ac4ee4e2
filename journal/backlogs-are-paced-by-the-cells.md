# Backlogs must not make live rows late

**Problem.** Fifty trucks may each upload 80,000 old scans in the same second. All must be applied within 30 s, and no live
row may wait a second. A stamp commits the cells to the work, so the sequencer is the last place to hold it back.

**Options**, by arithmetic, for a cell that takes 2 ms over a thousand rows:

| option | live rows queue behind | all fifty are in after | what it costs |
| --- | --- | --- | --- |
| admit them as they come | 8 s of work | 8 s | misses the goal |
| a fixed 150,000 rows a second | 160 ms | 27 s | too fast for slower cells, and a bulk load into idle ones crawls |
| one helping at a time, the next when a cell has applied it | 160 ms | about 9 s | cells must report |

**Choice.** The last. It has no rate to tune, and cells had to report anyway for overload. A backlog has a segment of its
own, so that it can wait while live segments go past. The test `live_rows_overtake_backlogs_which_go_at_the_cells_pace`
runs that cell on a paused clock, with ten backlogs beside live traffic: no live batch waits over 65 ms for its stamp, and
the last backlog is admitted within 1.9 s.

Lag is counted in ticks and rows, not in time. After an outage the first tick jumps by the length of the outage, and a cell
that is one tick behind would look seconds late. The fastest twin counts, and a cell that has been silent for a second
doesn't, so a dead or rebuilding twin throttles nobody.

When the cells lag, rows are first held and only later refused. A client that creates 600 views and then inserts a row
should wait for a moment, not be told that the server is overloaded.

**Limit.** A batch has one stamp, so one helping is at least one whole batch: up to 100,000 rows.
