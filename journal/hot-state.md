# Small state was the dearest

**Problem.** Most sums have few groups, or a few hot ones, and change them at every tick. In an arrangement each such change was
sorted, packed into a run, merged several times and searched for in a dozen runs. That is the right price for one parcel among
millions, and absurd for a counter.

**How we knew.** `cargo bench --bench operators -- --recording FILE --workers 12`, on a busy 32-core Xeon. Marrow's 46 sums held 0.2% of
its state and took 17% of its time. Of 600 unlike views (`bench/workloads/unlike_views.py`), the sums took a quarter, at 19 µs for each
tick on each worker, most of them with a handful of rows.

**Options.**

| option | why, or why not |
| --- | --- |
| hash maps in place of arrangements, for sums | they can't spill or be joined with, and a checkpoint must copy them whole |
| let the planner choose | it has no statistics: `GROUP BY customer` may have ten groups or ten million |
| a cache of bounded size in front of the trace, written back when it is full or someone reads (chosen) | below |

The cache holds the rows of recent keys, and changes them in place. A checkpoint, a new view and a join all read through a `Reader`, so making one
writes the cache back, and while one lives every change is written through. Nothing else had to know. `DISTINCT` became a sum with
no columns, which deleted its own bookkeeping.

| | Marrow's sums, share of all operators' time | its largest `DISTINCT`, where no key is hot |
| --- | --- | --- |
| runs only | 17.3% | 12.2% |
| with the cache | 12.9% | 13.0% |

**What it costs.** Up to 2 MiB for each sum on each worker, which is counted against `--memory`: 90 MB for Marrow on twelve workers,
however many scans are held. Where keys don't repeat it gains nothing, but loses little, as it makes fewer and larger runs.

The cache was later [rewritten, and allowed to grow](groups-in-place.md).

## Writes that nobody is waiting to read

A top-k's losers are read only when a winner leaves, and a row that will expire in an hour is not read for an hour. Yet each tick made a run of
them, often of a dozen rows. Now they are put by, unsorted, until there is half a megabyte or 32 ticks' worth, or someone does read.

| 600 unlike views at 100,000 rows/s, 12 workers | cores |
| --- | --- |
| at first | over 27 |
| all exchanges on one channel (`journal/progress-tracking.md`) | 22.1 |
| no aggregating below a join that others share (`journal/sharing-and-narrowing.md`) | 13.9 |
| the cache, and runs in key order | 12.4 |
| deferred writes, and less to do in each operator's turn | 10.9 |

These are single runs over the first few seconds, on a machine whose load moved them by a tenth.

**What remains, and what we didn't build.** The profile is now flat, and mostly cache misses: each worker has an instance of each of
4,100 operators, and gives it about a hundred rows a tick. Giving each light view one home worker, and copying the shared streams to it, would make a twelfth as
many turns with twelve times the rows. But the planner can't tell a light view from a heavy one, and a wrong guess puts a whole stream on one core. We built it
later, for when the queries are [so many that it needn't tell](a-crowd-of-queries.md).
