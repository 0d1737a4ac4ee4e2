# A window function over a million rows

**Problem.** `lag`, running sums and sliding frames must cost the rows that a change affects. Our one window operator numbered a
whole group again, which suits the ten rows under a `LIMIT` and not a hub's eight hours of scans.

**Options.**

| option | a new last row | a late row | what it needs |
| --- | --- | --- | --- |
| compute the group again | the group | the group | nothing |
| joins: each row with its frame | its frame | its frame, squared | an index by range, and state for each pair |
| a tree of partial sums | log n | log n, and the rows that change | a second kind of state to spill and checkpoint |
| **read a stretch around the change** | a few rows | the rows that change | to read an arrangement backwards |

A running sum needs no tree, since the row before the stretch holds the sum so far. Nor do we work out from each kind of frame how
far to read: we read eight rows each way, look whether the frames at the two ends are clear of the change, and if not read four
times as many. The same test stops a running `max` as soon as the change has made no difference.

**How it came out.** CPU milliseconds for a tick of 100 rows, on one worker, in a debug build on a busy machine; 0.2 of it is the tick.

| rows, groups | `lag`, new rows | running sum, new rows | `lag`, scattered late rows | `max` of 11 rows, late | as-of, late |
| --- | --- | --- | --- | --- | --- |
| 10,000 in 1 | 0.4 | 0.4 | 4.8 | 11.8 | 4.9 |
| 1,000,000 in 1 | 0.3 | 0.4 | 4.7 | 11.5 | 5.7 |
| 1,000,000 in 100 | 2.4 | 2.9 | 2.8 | 8.6 | 3.4 |
| 1,000,000 in 100,000 | 0.7 | 0.8 | 0.8 | 0.6 | 0.8 |

So the size doesn't matter, but each stretch costs 25 to 100 µs, since it is read by itself. Groups of under 48 rows are therefore
read whole and all at once. Look again if a workload changes tens of thousands of large groups a second.

**Caught on paper.** When a group's oldest row expires, reading backwards finds only the traces of those before it, all the way
to the start. So each row says whether it is its group's first or last.

**What else it gave.** An as-of join is a window over both sides, in which each row takes the last row of the other; over a domain it
paired every two rows of a key. A session is a `lag` and a running `max`. A total over a whole partition is just a join with a `GROUP BY`.

## `EMIT FINAL` remembers nothing

The obvious form is an operator that passes a window on once and ignores what follows. Then a join with a table of tariffs would be
frozen too, which is what a bill wants. But that view would depend on when things changed, and not on the tables as they are. It could not be
rebuilt once its checkpoints were lost, and twins that began at different times would differ. So it is a filter, `window_end <= sealed`, and
we refuse the queries whose windows could still change. The filter must stay above the `GROUP BY`: sunk below, it would park six hours of rows.
