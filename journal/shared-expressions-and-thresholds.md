# Views computed the same expression, and nearly the same aggregate, again and again

**Problem.** A plain view is inlined, so each reader computed its columns again. Views that differ by `delay > 5` and `delay > 15`, or by
their `LIMIT`, each read all the rows and kept state of their own. And `SELECT now() - at ... ORDER BY at LIMIT 10` recomputed every row at every tick.

**How we knew.** In `depot_dashboards.py`, six views that differ by a bound on a computed column had 24 operators that each computed that column for every scan.

## Expressions

| option | what it costs |
| --- | --- |
| Make each plain view a barrier | Filters no longer reach the tables, and unread columns are computed. |
| Cache values in the dataflow, by the identity of a chunk | Readers get a chunk at different moments and in different slices, and `EXPLAIN` shows nothing. |
| A shared `Map` that appends the value, chosen by the rule for whole and narrow state | It computes rows that no reader wants, so it must not be able to fail. |

**Choice.** The third. The node is built once the queries together would compute the expression twice for each row. A numeric is not shared, since it would
have to be encoded. The node copies all its input's columns, so the search for a join's unread columns now looks through copies.

## Bounds and limits

| option | what it costs |
| --- | --- |
| Group by the compared value itself | It serves any later bound, but there may be a group for each row. |
| Copy each row for each bound that it passes | As many updates as the separate views have. |
| Group by the number of bounds passed, and copy the partial results | The nodes depend on the set of bounds, so only views that are created together share. |

**Choice.** The third, as a rewrite of each view's query that turns the bound into `ordinal = n`. The existing parameterized plans do the rest.
It is not used if anything below can fail, nor for sums of floats and intervals, lists or `DISTINCT` counts. A `LIMIT` reads the longest list among its
relatives. `HAVING` needed nothing, because equal aggregations were already one node.

## Window lengths

| option | what it costs |
| --- | --- |
| Bands, as for bounds | It saves nothing once rows expire. Each of n windows takes two updates for a row, and so do the bands together: the row enters, moves n - 1 times and leaves. |
| One arrangement of the rows by time, read by every window | It holds each row for the table's whole retention. |
| Read the schedule of the longest window ahead of time | That schedule is written at every tick, and stays if its own view is dropped. |

**Choice.** The third. The rows are stored once, and each length still has its own aggregation above. The choice is recorded in the catalog, so views that are
created one at a time share too, unless each is longer than all before it. A window that is bounded at both ends keeps its own schedule.

## Result

The machine had five times as many runnable threads as cores, so these figures are rough, and say nothing about freshness. The four builds ran at the same time, once, on
`depot_dashboards.py` with 40,000 scans a second offered. Each got about 0.75 cores and fell behind, and every answer that was checked was right. The last build also has
other changes of the same days, to planning and to storage. The last two columns are from separate runs at 60,000 scans a second.

| build | CPU seconds per million rows | operators | rows in state, millions |
| --- | --- | --- | --- |
| before | 46 | 1,303 | 58 |
| [quicker numerics](everyday-numerics.md), and repeated subexpressions computed once | 34 | 1,335 | 55 |
| shared expressions, bounds and limits | 33 | 1,181 | 56 |
| shared schedules | 23 | 1,181 | 46 |

Shared schedules took temporal filters from 14% of the operators' time to 4%. A run of half a minute overstates that, since few rows leave their windows in it. What remains is spread
evenly over top-k, joins, arrangements and sums, and no operator takes over 1.5%. `marrow.py`, run in the same way at 100,000 scans a second, took 11.2 CPU seconds per million rows before and 11.4 after.
