# Where a row's hundred milliseconds go

**Problem.** With rows expiring, the p99 rose from 181 ms on `13ed5d4` to 230 to 254 on `38dea95`, while the cores fell. The goal is 250.

**How we knew.** We had each stage note the time at which it was done with each tick, and each worker note every operator's turn of over 4 ms. Joined
with the referee's times, that gives the story of each tick's *oldest* row, which waits some 20 ms longer than its average one. These are `bench/workloads/goal steady --seconds 45`
on a quiet machine of 32 cores, one run each. The notes were a patch of twenty lines, and were not kept.

| stage, ms | before: p50 | p90 | p99 | after: p50 | p90 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| until the tick: decoding, gathering, the segment's sync, waiting | 64 | 72 | 81 | 64 | 71 | 82 |
| the tick's sync | 1 | 3 | 9 | 1 | 3 | 7 |
| reading its segments, and dealing out the rows | 2 | 5 | 11 | 2 | 5 | 9 |
| **the workers**, and queueing for them | 45 | **116** | over 200 | 37 | **44** | under 90 |
| the feed, encoding, the socket | 8 | 16 | 33 | 7 | 11 | 19 |
| all of it | 125 | 195 | 304 | 113 | 127 | 154 |
| a worker's CPU time for the tick: the mean of the twelve | 27 | 34 | 48 | 24 | 28 | 40 |
| and the most | 37 | 54 | 71 | 29 | 35 | 51 |

Rows that cover several stages add up their figures. The workers' p99 is read off the slowest ticks, since the notes also counted new views catching up.
The referee's p50, p99 and worst went from 107, 280 and 357 ms to 91, 135 and 180, on 7.5 and 7.8 cores.

**Cause.** Of the twelve slowest ticks, every one had waited for a `DISTINCT` that took 30 to 80 ms on most workers. Its keys seldom repeat, so [its cache](hot-state.md)
fills about once a second, and is written out as one large batch. Differential's spine meters out merging by the size of what goes in, eight to sixteen times over at
every level, so a second's merging fell into that one turn. A tick takes as long as its slowest worker, which was busy for 37 ms of each 50 already, so each such
stall took several ticks to drain.

That cache came in `f6ebd56`, so it is the likely cause of the rise, but a direct comparison didn't settle it. With the dataflow alone (`cargo bench --bench operators --
--workers 7 --retention 30 --warmup 40 --seconds 25`, on an 8-core VM), a tick's p99 was 109 and 62 ms before that commit, and 81 and 80 after. In the first of those runs every operator was slower.

**Wrong guesses.** We suspected [the spacing of ticks](tick-length.md) first, and then merging dead rows early. In those twelve ticks the spacing had not grown at all,
and tidying was not among the long turns.

**Choice.** [Large merges have a thread of their own](merging-aside.md). The slowest worker is now within a fifth of the mean, where it was over a third above it.

**What is left, and why we left it.** Freshness beyond the goal is not worth a core.

| what | what it would save | what it would take |
| --- | --- | --- |
| writing out that cache still takes 15 to 25 ms | about that, of the p99 | smaller batches, and so more runs to search and merge |
| a checkpoint has every cache written out in one turn: 20 to 30 ms, and 110 with 600 unlike views | the same, and most of those views' tail | runs that are packed aside, and waited for if they are read first |
| a writer gathers for 12 ms, out of step with the ticks | about 6 ms of every row's wait | guessing when the next tick is due, and how long a sync will take |
| a subscriber encodes nothing until all its views are complete | up to 7 ms | waking it for each view |
| ticks of 25 ms | 12 ms, and half of the workers' time | [twice the fixed cost](tick-length.md) |

In a cluster of twelve the stages are much the same, but for 4 ms more for the tick's quorum. Its slowest tick, of 425 ms, began with a segment that took
155 ms to sync just as a checkpoint was finished on the same disk.

**When a gateway is paused or cut off**, the rows that were sent to it wait 590 ms for their tick, and then take the usual 60. Of that, 500 is the
client's patience. So the worst is now 660 to 750 ms, where it had been 903.
