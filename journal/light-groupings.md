# Among dozens of queries, light groupings run on a third of the workers

**Problem.** A grouping costs each worker that runs it [a few dozen cache misses a tick](cheap-ticks.md), however few rows it has. From 200 different queries on,
[each gets one worker](a-crowd-of-queries.md). But Marrow has 52, and two of the independent workloads have 107 and 121.

**Options.** `operators --workers 12 --warmup 2 --seconds 3` on four busy cores. The variants of one row ran at once, with equal checksums. Each cell has the cores, and then
the busiest worker against the mean.

| workload, scans a second | all workers | one for each grouping | one for each sum | one for groupings without keys |
| --- | --- | --- | --- | --- |
| `depot_dashboards`, 130,000 | 4.18; 1.07 | 2.82; 1.40 | 3.82; 1.10 | 3.98; 1.05 |
| the unhinted workload, 100,000 | 3.55; 1.05 | 2.98; **2.42** | 2.92; 1.17 | 3.34; 1.08 |
| Marrow, 400,000 | 3.61; 1.10 | 3.44; **1.69** | 3.59; 1.38 | 3.41; 1.09 |

One worker for each saves up to a third, but a tick takes as long as its busiest worker. Views are usually made on empty tables, and then nothing tells a sum by parcel from a
sum by hub. At 400,000 scans a second the first would fill a worker by itself.

We weighed two ways to decide at run time, and built neither. Moving a grouping once it grows needs every operator to hand over state between two ticks. Giving each routing slot
a worker when it is first used moves nothing, but that table would have to be in checkpoints and shared by processes, and it follows the number of keys and not their rate.

**Choice.** From 33 queries on, these run on a third of the workers: sums, unless their keys are timestamps or are measured to be many; other groupings whose input is estimated
at under 250 changes a second; and what is computed from those. A wrong guess then costs three times a fair share, and not twelve, and a larger machine still gives each more
workers. The latest row of each key of a whole stream stays on all workers, beside the tables that it is joined with.

| workload, scans a second | all workers | a third for the light groupings |
| --- | --- | --- |
| `depot_dashboards`, 130,000 | 5.25; 1.06 | 4.07; 1.12 |
| Marrow, 4,000 | 1.00; 1.13 | 0.81; 1.11 |
| Marrow, 400,000, at `fb439ccc` | 3.49; 1.11 | 3.19; 1.09 |
| Marrow, 2 million, at `fb439ccc`, for one second | 11.72; 1.18 | 11.14; 1.24 |
| the unhinted workload, 100,000, at `fb439ccc` | 4.47; 1.12 | 4.50; 1.20 |

Each row is one run. So the unhinted workload gains nothing now that sums change in place.

**What it costs.** A narrowed sum that is joined by its key with something on all workers needs an exchange and an arrangement. A narrowed top-k has no first phase on each
worker. A query that comes after the 32nd does not share a sum with an earlier one, unless the two queries are equal.
