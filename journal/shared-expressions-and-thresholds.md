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
