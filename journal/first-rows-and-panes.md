# Windows that need only their first rows, and panes through a join

**Problem.** Reports of other systems, rebuilt here, showed five usual queries that cost far more than another spelling of the same answer.
Three asked for the latest rows through a window function, and computed a whole partition again for each new row. Two had a `HOP`, and counted each row once for every window.

## First rows

| reader of the window | what goes below the window |
| --- | --- |
| A filter on a rank, beside other functions | A top-k of those ranks, and of as many more rows as the frames reach. |
| A `LIMIT` or `DISTINCT ON` whose order begins as the window's does | The same, with all the rows that tie on the terms that the two orders share. |
| A `DISTINCT`, `min` or `max` that reads only the partition's keys, `first_value` and `last_value` | The first row of each partition, or the last, or both. |

We did not replace the window by the top-k, although for `first_value` that would save a node. With the window left in place, one rule serves every function, and the values are computed by the code that always computed them.

- **Ties.** A limit breaks ties by its own columns, and a window by those of its input, so the two may disagree. That is why the second rule keeps every row that ties.
- **Errors.** A top-k hides the errors of the rows that it drops, and a window does not. So no rule applies if the window's input can fail.
- **Rows that are kept only for others' frames** have wrong values themselves. The first rule filters them out at once. Under the second they cannot win.
- **Many small partitions.** `lag` over each parcel's scans stores nothing, and a top-k for each parcel below it would. So a limit over several partitions puts its own grouping below the window, and only if no frame looks ahead.
- **Large limits.** A change to a top-k may read all its rows, where a new last row of a window reads one. So the rules stop at 10,000 rows.

**A bug of ours.** The search for a filter's last rank was first tried on every function of the window, and put integers in the place of a numeric. The planner then panicked on `WHERE lag(price) OVER w < 2.5`.
The oracle's 80 usual seeds missed that, and seed 112 found it.

## Panes

A join that reads no bound of the window is made before the rows are copied. Each `count(DISTINCT x)` becomes an aggregate of its own, and those are joined on their keys.
Both rules run before errors are set apart from their rows, so the query fails just as the spelling that a user would have written does. Neither applies unless the result goes by panes.

**A wrong answer found on the way.** A distinct count by panes counts a value in the first pane of each window that has it. A query that also grouped or filtered by the pane itself,
as `GROUP BY window_start, date_bin('2 s', at, 'epoch')` does with a slide of 2 s, lost the later panes' groups. Such a query no longer goes by panes.

## Measurements

These are the operators' updates for each new row, by the engine's counters, in one run of each build. The first three hold 100,000 rows in four hubs. The last two have windows of an hour that slide by a minute.

| query | 2e640c55 | with these rules |
| --- | --- | --- |
| `SELECT DISTINCT hub, first_value(id) OVER ...` | 50,016 | 10 |
| the first row by `row_number`, with its `lead` | 50,005 | 12 |
| `row_number` beside a `LIMIT 10` in the same order | 400,023 | 47 |
| a count by region, over a `HOP` joined with the hubs | 181 | 3 |
| a count beside a distinct count, over a `HOP` | 299 | 8 |

## Not built: a final window's inner state

`count(DISTINCT x)` under `EMIT FINAL` still keeps each value until its row expires. A filter on `now()` below the `DISTINCT` cannot cure that, since a view that is created later,
or a replica that starts empty, must count the windows that were sealed before it began. We worked out an operator for it, and left it unbuilt because each of these can count a value twice without any sign:

- It must be one node with the sum above it, since a reader that is backfilled later reads its input's content, and the values are gone by then.
- It may forget a sealed window only once its own backfill has had its last slice from every shard, which no operator is told today.
- A change of workers rebuilds a node from its saved input, so counts without their values need a form of their own there.
- Each group must be on one worker, or replicas of different sizes would send different rows to the next shard.

A table with `partition_by` on the counted column has no such state, since its `DISTINCT` is [derived](derive-and-do-not-copy.md).
