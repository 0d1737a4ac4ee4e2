# How long a tick is, and how many workers there are

**Problem.** A tick costs every worker something for every operator, however few rows it brings. The goal is a p99 of 250 ms
and then the fewest cores, so freshness beyond the goal is not worth a core.

**How we knew.** At first ticks came every 25 ms while the cell kept up, and every 50 ms otherwise. That keeps a cell near
saturation at any load: 20,000 scans a second took 2.57 cores on 4 workers (referee, 8-core VM).

**Options.** `deltaflow bench --rate 400000 --seconds 20 -- --workers 12`, one run each, on a busy 32-core Xeon, so the
difference in freshness is partly noise.

| ticks | p50, ms | p99, ms | cores |
| --- | --- | --- | --- |
| 25 ms while the cell keeps up | 454 | 742 | 5.57 |
| 50 ms (chosen) | 77 | 136 | 5.82 |

At full load the two cost the same, since the first is mostly at 50 ms too. One fixed length has no feedback to go wrong, and
halves the overhead at light load. It costs a lone client 12 ms an acknowledgement, on average.

**Workers.** With rows expiring, the dataflow alone takes 6.9 cores (`cargo bench --bench operators -- --workers 12 --retention
30 --warmup 45`). Eight workers would be 86% busy, and queue behind every large merge, so the default is up to twelve.

## When a cell can't manage twenty ticks a second

**Problem.** 600 unlike views at 100,000 rows a second kept up, but 1.1 s behind at the median (referee, quiet 32-core machine, commit `2e0a1c9`).

**Cause.** Ticks were spaced out in proportion to the lag beyond six ticks. So a cell that needs ticks of 130 ms could only get them
by *staying* seven or eight behind. The lag was the price of the controller, not of the work.

**Choice.** The spacing now has a memory: it grows while the cell is over two ticks behind, and shrinks while it is under. It settles wherever the
cell just keeps up. On a busy machine the median fell to 583 ms; `docs/operations/performance.md` has the figure from a quiet one. A cell that keeps up never notices.

**A cell that keeps up did notice.** One slow tick of 200 ms leaves it three or four behind for a moment, and the ticks after it came up to 30 ms late, just
when rows were waiting longest. A longer tick saves Marrow next to nothing, so that was pure loss. Now the first 100 ms of strain are let pass. A cell that
is too slow for good settles at the same spacing as before, a few ticks later.

## When nothing comes

**Problem.** Idle, 600 views on twelve workers took 0.46 cores, and the goal is a quarter.

**How we knew.** `perf record` of an idle server. Nearly all of it is the workers' fixed cost for a tick: a quarter is the kernel putting them to sleep and waking them,
a quarter is passing frontiers along through memory that has gone cold, and a tenth is searching schedules in which nothing is due.

| option | why, or why not |
| --- | --- |
| fewer workers by default | eight would be busy for two thirds of each tick at full load |
| a cell passes over empty ticks | a read waits for the log's last tick, so it would wait for the next that isn't passed over |
| five ticks a second | subscribers are promised ten |
| **a tick every 95 ms, after two seconds without input** | a standby takes 45 ms longer to step in for an idle leader |
| **a schedule remembers when its next change is due** | one more search when something is |

A row that comes to an idle log waits for no longer than before, and often not at all. With both, `bench/workloads/goal idle` gave 0.23 cores, and 0.21 a minute later. A later run, of `79182f6`, gave 0.25 and 0.22, so there is no slack.
