# A top-k keeps a reserve, and sweeps for the rest

**Problem.** A top-k whose rows can leave at any time stored every loser. A temporal filter [swept](sweeps.md) only if nothing but maps lay between it and a keyed table,
so a plan that moved the filter above a join stored a copy of every deadline.

## One sweep

A sweep now follows an operator's input back through maps, temporal filters and joins, to a key table or to a join's copy of one. Both kinds of operator use that one piece of code.

## The reserve

| question | options | choice |
| --- | --- | --- |
| What bounds the stored rows? | The last stored row, or a number for the first term of the order. | The number, which shortlists already compute. A change beyond it costs one probe and one comparison. Rows that tie on it are all stored. |
| What is saved? | Nothing, as for deadlines. Or the stored rows and the cutoffs. | The rows, and only the keys of the groups that are cut. A restart then sweeps nothing, and no checkpoint keeps a purged row's value as a cutoff. |
| How far does a refill reach? | Count first and then read, or draw the cutoff nearer while reading. | The second, with a heap of numbers for each group. What is found goes in an arrangement, so that ties and an adverse order can spill. |
| How is it paced? | By the clock alone, or by the lowest reserve too. | By both. An earlier attempt, which was not kept, would have stalled for 2 s on a dry group of 1.44 billion scans. |
| Is it backfilled in slices? | A gate holds retractions back during those, so the operator's input is not what the tables hold. | No. |

**A wrong guess.** We first set a group's reserve only when it was cut. A group that was cut at 57 rows and then grew to 2,000, all behind its cutoff, kept a reserve of 8, and a tick swept most of the table.
Reserves now follow their groups' sizes, and a backfill ends with the sweep that this may call for.

## Bounds on `now()`

A bound is carried over a join's inequality, and below the newest row of each group. The second is a trade. With a hundred busy sensors and a bound of an hour, it would replace a hundred rows by an hour of them.
So it applies only to bounds of up to five minutes, and not if another view ranks all the rows anyway.

A final window still keeps its inner state. Dropping that needs an operator that forgets rows without retracting them, and a sum above it that expires by itself.

## Measurements

`deltaflow bench --barcodes --hold 12000000 --steady --live-parcels 1000000 --rate 8000 --replan busiest --lookups 100`, against a server with one worker, so that the worker's share is half of what it is on the long job.
There was one run of each build, side by side on a crowded machine, before state under one key shared its ids. The answers were right, and no group ran dry.

| bytes for a scan held | 46cab0f3 | with reserves |
| --- | --- | --- |
| the soonest promise on each of 12,000 routes, in both phases | 2.41 | 1.15 |
| the 25 heaviest parcels at the hot hub | 0.90 | under 0.13 |
| the oldest scan in each hub | 0.39 | under 0.13 |
| three schedules of deadlines, now cut at a sixteenth | 1.13 | each under 0.13 |
| all state | 38.2 | 35.2 |
| bytes that operators wrote, for a scan sent | 406 | 342 |
| CPU of the load, in µs for a scan | 12.9 | 12.7 |

The load swept 21 million rows. No sweep fell in the measured minute, so that says nothing of their steady cost.

**What it costs.** A first phase has a copy of each group on every worker. With four workers and two million live parcels, a route has about 40 rows on each, and the first phase took 47 MB where the single phase had taken 42.
Half of that is shortlists, which do not grow with the table. Small top-ks of many groups grew by about 0.4 bytes a scan in the run above, for the same reason.

## What is left

| state | bytes a scan | why it stays |
| --- | --- | --- |
| A self-join's copy of the delivered scans | 1.55 | One side could read the stream in place, but only the commoner one should, and nothing measures how common a value is. |
| Copies of parcels by route, for joins with the routes | 1.4 | Without one, adding or changing a route would wait for a sweep, which takes seconds on a large shard. |
| A window on a stream's event time | about 0.3 with eight hours held | It would have to be read from the slabs. |

## A wrong answer found on the way

A `min`, a `max` or a top-k could keep a row that came and went within one wide time. The last part of a time comes in no order, and is meant for one step.
If one group was too large for that, it was cut into steps as it came, so a retraction could be ignored and its addition then win. Those steps now take all additions first.
A view that was wrong on 4 of 100 of the oracle's engine seeds was then right on all of 400.
