# Windows, percentiles and band joins walk packed rows

**Problem.** `truck_pings.py` took 778 µs of CPU for a row. Played to the dataflow alone (`operators --recording`, 4 workers, ticks of 50 ms, 150 s of history),
four window operators took 64% of the operators' time, seven of percentiles 28%, and seven band joins 3%.

All three read a few rows beside a change with a `MergeCursor`. That searches each of a dozen runs four to six times, unpacks some rows of each, sorts them, and builds
tens of small chunks, for each group. For one row of input, a `lag` sorted 74 rows, copied 190 and wrote 4.6.

**The floor.** A new row and an expiring one each need one search and two neighbours. In a single tree that would be about five cache misses each, or 1 µs for both.

**Options.**

| option | what it costs | built |
| --- | --- | --- |
| A B-tree of pages that changes in place. | It is a third layout to spill, save and read at earlier times. Many short keys would dirty every page between two checkpoints. | no |
| Keep each key's newest and oldest rows unpacked, and compute those again. | With rows two seconds out of order, that is 40 rows for each change. Scattered late rows gain nothing. | no |
| **Merge the runs a row at a time, where the rows lie packed.** | Each run is still searched once. No format changes. | yes |
| **Store only the input of `lag` and short frames.** | A view that is backfilled from such a node has its values computed again. | yes |
| **Keep the values around each percentile unpacked.** | It takes up to 2 MiB for each operator and worker. | yes |

## What was built

- **A walk** (`snapshot/walk.rs`) searches each run once, and then steps either way by comparing one word for each run. The rows that are wanted are unpacked
  at the end, for all the keys of a tick together.
- **Short frames** (`window/sliding.rs`) are computed over each change's neighbours before and after, and the difference is the output. So no value is stored, and no row is written but the
  new one, which expires without a retraction.
- **Other frames** (`window/near.rs`) keep their stored values. Their stretches are read and computed in batches, with a reach of 4, 16, 64 and 256 rows, and only then one by one.
- **Gaps** (`snapshot/gaps.rs`). Without the bit that marked a group's first row, each expiry would walk back through all the dead rows before it. So the operator remembers the last long run of dead rows on each side.
- **Spans** (`percentiles/spans.rs`) hold 40 values around each percentile of a busy group. Values are written to runs only when a span misses, or every 32 ticks. Numerics and intervals have no spans.
- **A band join** tests each interval that it has looked up against the tick's points, and sorts intervals only if they overlap. It walks the ranges of up to 128 rows, in either input.

## Measurements

These are cores of CPU time for the dataflow alone, in the `quick` profile. The machine was overloaded several times, so the same build varied by up to a half from one
quarter of an hour to the next. Figures in one position of a column were not always taken together. Every run's checksum equalled that of 22b5ea65.

| build | pings, 4,000 a second | pings, 20,000 a second | other frames, 4,000 a second |
| --- | --- | --- | --- |
| 22b5ea65 | 2.58 | 10.04 | 7.67 |
| walks for percentiles, and short frames from their input | 0.58, 0.71, 0.67 | 1.13 | |
| also batches of other frames, gaps, and no sort of intervals | 0.62, 0.67, 0.63 | | 1.78, 2.14 |
| also spans, and walks of an interval's points | 0.52, 0.50, 0.56 | 1.21 | 1.52 |
| also percentiles' results in a key table, merged with the work on slabs, pipelines, sums and shared windows | 0.42 | 1.08 | 1.20 |

In three alternating runs at 4,000 a second, the first build took 4.08, 3.76 and 3.86 cores, and the last 0.49, 0.47 and 0.52. So nearly all the gain is the first step's.
Spans gain a sixth at the low rate and nothing that could be told from noise at the high one, where a tick has more changes for each group. The key table was not measured alone.

The other frames are eleven views over the same pings: a moving average, a running maximum, a `RANGE` frame, an as-of join, `lead` by a text key, percentiles of intervals and of numerics,
a band join of the stream with itself, and three views with 100,000 small groups.

State at 4,000 a second went from 81.6 MB to 71.3 with the first step, and is 77.2 in the last build, of which spans and deferred values take about 9. At 20,000 it went from 325 MB to 251.

## What failed, and wrong guesses

- **Remembering only where a key's live rows end** was quadratic. When all but the first row of a large group were deleted, each batch walked back through what the earlier ones had deleted. An existing
  test of offloading showed the case on paper, and ends became gaps.
- **Merging runs in pairs**, so that a walk has fewer to search, gained nothing: 0.53 cores against 0.52 on the pings, and 1.86 against 1.52 on the other frames.
- We expected percentiles to cost the most, since there are 21 of them. Windows did, because one view with three calls of `lag` had become three operators.

## What is left

- A search still visits 12 runs, with several cache misses in each, so `lag` is at ten times the floor or more. Runs that record the span of their first ordering column could mostly be skipped.
- Running totals, ranges and as-of joins store values, and so write and pass three versions of a row.
- **State is far from its goal of 35 bytes.** Each band join keeps its own narrow copy of the stream, and there are six in `truck_pings.py`.
