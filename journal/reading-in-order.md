# Percentiles, thresholds and bands read rows in order

**Problem.** There was no cheap way to a median, because `percentile_cont`, `percentile_disc` and `mode` were refused. A comparison with a moving threshold,
such as `v > (SELECT avg(v) FROM s)`, was a join without a key, so each new average met every row twice. A review measured 13 ms of CPU for one new row
beside 10,000 rows, and 690 ms beside a million.

An arrangement already keeps each key's rows in order, so neither needed a new kind of index.

## Percentiles

| option | what it costs |
| --- | --- |
| Store a count in each page, and search the runs for a rank. | A rank in several runs with retractions needs a search over all of them together, and every arrangement's format would change. |
| Keep the values below and above the percentile in two arrangements, like two heaps. | Each percentile of a value needs its own copy of the rows. |
| Remember the picked value and how many values are below it, and move from there. | It needs a way to read backwards. |

Only the third was built. A change of n values moves the position by at most n. Cursors go forwards, so a backward read takes a value a few rows
before the end of each run, reads forwards from the greatest of those, and repeats with more rows if that was not enough. A mode needs no operator, since it
is the top 1 of the values' counts.

## Thresholds and bands

A band join matches points with intervals, and a threshold is an interval with one open end. Two choices matter.

- **The bounds are not output.** If the join only narrowed the search and left the comparison to a filter, the old and the new threshold would be
  in its output, and nothing would cancel. Without them, intervals that agree in their other columns are added up first, and only the stretches with a sum other than zero are read.
- **Intervals are sorted by the number of bits in their length, and then by their start.** Sorted by start alone, a new point would read every interval that
  starts before it. Within a class, it reads only those that start less than the class's length before it. A length needs words, so numerics and texts have one class.

A band join stores narrow copies of its sides. So a join that has a key stays an ordinary one, and can share whole arrangements, unless a key probably has many
points and the intervals are many or computed by an aggregate.

## Measurements

`testing/engine/tests/one_row.rs` counts the bytes that the process allocates for one new row, as the lower quartile of 15. A count of updates would miss the rows that an
operator reads from its own state. The machine was shared, so no times are given. These are from a run with a million rows, in kB.

| view | 10,000 rows | 1,000,000 rows |
| --- | --- | --- |
| `percentile_cont(0.5)` | 79 | 88 |
| `percentile_disc(0.95)` by group | 40 | 43 |
| `mode()` by group | 34 | 36 |
| `count(*) WHERE v > (SELECT avg(v) ...)` | 90 | 92 |
| above the group's own average | 77 | 67 |
| `ts > (SELECT max(ts) ...) - interval '1 hour'` | 80 | 79 |
| `v / sum(v) OVER ()` with `LIMIT 10` | 94 | 94 |
| `rank()` with `ORDER BY r LIMIT 10` | 29 | 30 |
| `(array_agg(v ORDER BY ts DESC))[1]` | 52 | 54 |
| `max(now() - ts)` by group | 41 | 41 |
| a new interval, joined `ON v BETWEEN lo AND hi` | 40 | 40 |
| `v >= ALL (SELECT v ...)` | 40 | 43 |
| `avg(now() - ts)` by group, which is not fixed | 5,082 | 480,052 |

**A wrong guess.** We expected the band join to fix `v >= ALL (SELECT v ...)` too. It took 252 MB for one row at a million, because a new value really does match half of the
others. A semi or anti join on one comparison now first keeps only the row of each key that is easiest to match.

**What is left.** Quartiles by `ntile`, a median by `row_number()` or by a large `OFFSET`, and a percentile by `cume_dist` still cost their partition. Each
spelling would need a pattern of its own, and each now has a direct one, so `CREATE` points to that in a notice. An average of intervals depends on how each is split
into days and time, so `avg(now() - ts)` is not exactly `now()` less an average.
