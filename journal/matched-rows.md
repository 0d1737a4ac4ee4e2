# A join that stores only the rows without a match

**Problem.** The long job took 29.4 bytes a scan against a goal of 20, and about 8 of them lay outside the key group. This is the account of a smaller run of 2e640c55:
`deltaflow bench --barcodes --hold 24000000 --steady --live-parcels 2000000 --rate 40000 --seconds 40 --replan busiest --lookups 100`, on two workers.

| outside the group | bytes a scan |
| --- | --- |
| a self-join's copy of the delivered scans | 1.59 |
| the parcels at the hot hub by route, for a top 25 | 0.83 |
| all parcels by route, for the customers' views | 0.49 |
| the soonest promise on each route, in both phases | 1.01 |
| four temporal filters | 0.42 |
| all others, most of which follow the number of routes or customers and not the history | 3.4 |

Neither copy by route serves a view that reads a column of the routes. They were kept in case a route was added or deleted, and were never read. The first held nearly three updates for each live row, which awaited merging.

## Options

| option | why, or why not |
| --- | --- |
| Store nothing, and sweep at every change to the keys. | A table whose rows often come after those that refer to them would cost a sweep at every tick. |
| Build the copy when it is first needed. | It would save memory only until the first new route, which is to say only in a benchmark. |
| **Store the rows without a match, and sweep only for a key that goes** (chosen) | A new key then costs its own rows, as before. |

A key that goes is the cost. Most such keys have no rows left, so each worker counts the rows of each key, in the table that it probes anyway. Deleting a key that has rows makes the views of that join wait for a sweep.
If that happens again before there have been as many changes as a sweep reads rows, or if few rows have a match anyway, the operator stores everything, as the join did. So sweeps cost at most about one row for each change.

The rule is not used for a filtered table, whose keys come and go with its other columns, nor for one that is not known to be small, whose keys every worker would have to hold.

**A wrong guess.** The operator let go of its snapshots once its step had begun. But a step does its work as its output is drawn, so a sweep could find its time given up. The oracle's scrambled schedules showed that at once.

## Measurements

The same run, with this change and [the self-join's](the-rare-side-of-a-self-join.md), side by side with 2e640c55 on a machine at a load of 85. All 600 answers were right in both.

| | 2e640c55 | after |
| --- | --- | --- |
| state, bytes a scan | 30.3 | 27.8 |
| CPU, µs a scan | 32.2 | 31.5 |
| bytes that operators wrote, for a scan sent | 252 | 218 |

By the account above, this change alone saves 1.3 bytes. No run deleted a route, so the wait for such a sweep was not timed.

## Without hints

With `--no-hints`, 2e640c55 took 31.3 bytes in that run, and 30.4 with them. The 36 that was recorded before is of a history half as long, on twice as many workers.
Of the difference, 0.75 were two copies of the overnight manifests: a selective filter kept the routes from being joined last, unless they were known to be small. A table of reference data that has not been measured is now joined last there too.
Such a table still gets an ordinary join, with the two copies by route.

**A second wrong guess.** The planner's model first counted the new join as nearly free. Without hints, one view was then planned again for its sake as soon as the routes had been measured, although its old nodes
stayed for the 150 views that shared them. That replanning was still under way when the run ended, and so kept the self-join's from beginning. The run took 30.0 bytes a scan. The model now counts the join as the copy and the join that it stands for.
With that, and with the key group's own savings, the same run took 24.4 bytes a scan without hints.
