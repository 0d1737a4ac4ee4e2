# The tick follows the load

**Problem.** Ticks came every 50 ms. A loop of single inserts got 19 a second, although its ticks cost almost nothing. Under Marrow's views the fixed cost of ticks was a quarter of the CPU,
for a freshness that nobody had asked for. A checkpoint was saved every 5 s, whatever it cost.

All figures here are from a 32-core machine that others kept at a load of 60 to 300, with the `quick` profile, against 46cab0f3 run at the same time. CPU seconds and counts can be compared. Wall times
are far worse than a quiet machine's, and each pair was run once unless it says otherwise.

## Flow control came first

Whatever counted ticks as time was restated, since ticks may now be 4 ms or 200 ms apart.

| what counted ticks | now |
| --- | --- |
| Input stopped at a lag of 40 ticks. | It stops at 2 s. Ticks that a new sequencer has not seen count as 50 ms each. |
| Light input was 20,000 rows in 40 ticks, and so 2,500 to 10,000 a second. | It is 16,000 in 4 s. |
| The window of backlog grew or shrank by the ticks that it took. | It goes by whether it took 75 ms. |
| A bulk load's second window, a replica that is catching up, and a shard at work | They go by lags of 400 ms, 2 s and 7 s. |
| A `PURGE` waited 15 ticks to hear of a shard. | The 15 must be 50 ms apart. |
| Dead pieces of checkpoints were erased at every sixth save. | They are also erased after 30 s. |
| The backoff, and a replica's windows of 16, 64 and 1,024 ticks | These stay. They count queued work, and no tick comes early while any is queued. |

## What a tick costs

| signal | why, or why not |
| --- | --- |
| The workers' CPU time | It includes backfills, queries and slow views, which longer ticks do not help. It also says nothing of freshness. It was not built. |
| **The time from a tick's commit to the report that it is applied** | The sequencer has it already, and it is the part of the freshness that ticks must leave room for. It grows on a starved machine, where long ticks are right too. |

| rule for the interval | single inserts a second, with the data in memory |
| --- | --- |
| 50 ms | 19 |
| Six times the median cost (`dev` profile) | 44 to 55. Waits for a core made an empty tick take 3 to 4 ms, and the rule multiplied that. |
| **The square of the third decile, in milliseconds** | 135 |

With the data on the shared disk, where a tick's syncs took 8 ms, the last rule gave 56, and 96 at a quieter moment. Eight connections got 289 there, where they had 151.
The writer's linger of 12 ms would cap a loop at 83 a second. To shorten it for everyone would multiply a stream's segments, so it ends only when the writer has nothing left to answer.

Three guards came from asking who would lose:

- **A view that is slow by itself.** Input does not wait for it, so at 200 ticks a second it would fall behind for good. Replicas therefore report a fourth measure, of all views, and only that allows an early tick.
- **A client that waits for each answer.** A long tick gathers nothing from it, and only slows it. So a tick that is over 50 ms old goes once no segment has come for 35 ms.
- **A small process.** Each tick leaves an update in each view's minute of changes, so the shortest interval grows as `--memory` shrinks.

The rule has two stable states at a middling load, since a longer tick has more rows and so costs more. In the simulation, 40,000 rows a second stayed at 95 ms after one long tick, while 80,000 from a quick start stayed under 25.
Both are within the freshness.

| the short job | cores | ticks a second | p99, ms |
| --- | --- | --- | --- |
| 100,000 scans a second on 4 workers: before | 2.11 | 19 | 398 |
| the same: after | 1.64 | 10.6 | 373 |
| 30,000 on 2 workers: before | 0.89 | 16 | 525 |
| the same: after | 0.70 | 11 | 391 |
| the same: after, with `--freshness-ms 125` | 0.80 | 15 | 468 |

Every answer was right. **No run could show either freshness being kept**, since the machine was too busy for any build to keep it. The costs are that the median rose from 146 to 182 ms in the first pair,
and that a standby sequencer steps in 45 ms later, since it cannot know that the leader's tick was meant to be short.

### A slow log

At first a fixed quarter of the freshness was left for the ways in and out. The sequencer now times its own commits, and leaves more if two of them and a tenth of the freshness need it.
In the simulation, with 55 ms for each sync, the slowest row would otherwise take over 250 ms. This was prompted by a cluster whose ticks seemed to spend 162 ms in the log. That proved to be the error of its clocks, and the true time was 13 ms.
There the views took 82 ms of each tick, so the rule changes nothing for that cluster.

## Checkpoints

A restart replays the work since the last checkpoint, and gains on the log only in the time that new ticks leave over. So with workers that are busy for a share `u` of the time, `t` seconds of log take `t u / (1 - u)`.
A checkpoint is due when that reaches 10 s, or after 20 s. One that takes under a fiftieth of a core is not put off at all, which leaves small engines as they were.

The time to load the state is left out on purpose. An earlier attempt, which was not kept, counted it, and so went back to every 5 s whenever much was resident. No interval shortens it.

In the first pair above, the bytes written for each scan fell from 395 to 192. The share of checkpoints in that pair's CPU was not measured apart. With 10 million scans held and the workers starved,
a restart was fresh after 22.1 s, against 24.8 s before. There the rule kept checkpoints frequent, so **a restart after a long interval has not been timed**.

## An idle cluster

Twelve idle nodes took 0.51 to 0.58 cores, and woke 9,000 to 10,000 times a second. Half of that is etcd, with its heartbeat of 15 ms.

| etcd's members | cores of etcd | of the cluster |
| --- | --- | --- |
| as they were | 0.29 | 0.58 |
| on two threads | 0.25 | 0.53 |
| on one thread | 0.21 | 0.49 |
| that, with a heartbeat of 30 ms | 0.18 | 0.46 |
| that, with the database synced once a second | 0.15 | 0.43 |

We took the one thread and the rarer sync, which gave 0.43 against 0.51 in a later pair. The heartbeat stays, since an election would have only five timeouts to choose among, and would split more often.

**The goal of 0.2 is missed.** Our own nodes take 0.25 to 0.28, in a flat profile. By reading the code, every reader of the log asks the three witnesses for each tick and then two of them again, and there are some nine readers.
To reach the goal, a process's readers would have to share one read, and an empty tick would have to do without etcd.

## `deltaflow load`

It sent one batch of 20,000 rows for each tick. Batches in flight together have no order, and a later one must never be applied without those before it.

| option | requests for 3 million rows | seconds, in two runs |
| --- | --- | --- |
| One batch at a time | 150 | 26.4, 33.8 |
| Up to five batches in one request, hashed on other threads | 34 | 25.0, 20.5 |
| **That, with the next request decoded while the last is committed** | 34 | 20.1, 17.9 |
| The sequencer checks that each batch follows another | | It was not built. It changes the log's format, and segments that overtake each other would be written again. |

All three ran at once at a load of 270. Alone at a load of 90, the first took 14.6 s and the third 6.4 and 6.0 s, which is 205,000 rows a second against 490,000. So **the goal of 800,000 rows a second has not been shown**. The gateway takes about 1.3 µs of CPU for a row there, in two overlapping requests, and the command 1.2 µs on several threads.

## What was left undone

- **An unordered `LIMIT` still reads its whole table.** The manual promises the least rows, and the same choice every time, which is what makes `OFFSET` page correctly. The rows that a key table would find first
  follow its ids, which differ between replicas. So stopping early needs that promise withdrawn, or an order of storage that all replicas share.
- **The feed still packs each update, and filters still copy.** In a profile of the short job, packing and unpacking in the collector, the feed and the runtime together take 1.4% of the process, and no symbol outside the workers
  has more than 1.3%. Keeping recent updates unpacked would gain less than that, and cost memory.
