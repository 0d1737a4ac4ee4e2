# Queries that speak of every pair

**Problem.** Ordinary ways to write a view cost a key's rows for each of its rows. On 100,000 rows an `EXISTS` with `=` and `<>` was suspended, where PostgreSQL takes 0.1 s.
So was a join to a tariff that is valid "until, or for ever". The fifty parcels that had waited longest, ordered by `now() - ts`, never finished.

**How we knew.** Six cases from a comparison with PostgreSQL, each with a budget of 3 s of CPU, and twelve slow views among 87 over a parcel carrier's tables.

## The rules

Each is a file in `crates/plan/src/rewrite`, and none needs a new operator. Three share the *sweep*: both sides in one window, with a running extreme.
Only the chosen options were built, so what is said against the others is reasoned and not measured.

| kind | chosen | not chosen |
| --- | --- | --- |
| `EXISTS` with `<>` | For each key, "its only value, or null if it has several". | The least and the greatest row as witnesses. With rising ids the greatest changes with every row, and meets the whole key each time. |
| `EXISTS` with two inequalities | A sweep by one, and the extreme for the other. | Two witnesses for each bucket of the window's length. It is never worse than the pairs, but needs a constant length. |
| The nearest rows | A sweep finds the k-th time, the join asks for it, and the top-k stays above. | Widening the binder's as-of join. It is cheaper, but never sees `DISTINCT ON` or `row_number()`, and would have to break ties itself. |
| An open end | A band join for the known ends, and another for the open ones. | `coalesce(until, the greatest value)`. A text has no greatest value, and a `bigint` may equal it. |
| Overlaps, differences, prefixes | Implied bounds, while the original term still tests each pair. | Solving the term exactly, which needs a case for each type's rounding and overflow. |
| A rank behind an expression | Evaluate each monotonic comparison to find the rank at which it settles. | Inverting each function. Flags and `CASE` would each need a rule. |
| An age in whole minutes | A band join of each row's phase with two ranges that the clock moves. | A schedule that takes each row back every minute, which is a new operator. |
| `HOP` | Group by pane, and copy the groups. A distinct value counts in the first pane of a window that has it. | |

The rules for joins run after literals have become parameters. Before that, a sweep's union would keep a family of views from sharing a plan, and each member would store the inner table.

## Measurements

The six cases now take from 0.1 to 0.7 s of CPU. The table has the carrier's views over 2 million scans and 1 million pings, each alone on two workers, so each row is one rule's own gain.
An update is 200 scans and 200 pings, and takes about 10 ms with a trivial view. The ranges are of three runs of each build on a crowded machine. The three ran side by side, and the builds did not alternate.

| view | backfill before, s of CPU | after | update before, ms of CPU | after |
| --- | --- | --- | --- | --- |
| `count(*)` of 60 hopping windows | 15.1-15.2 | 1.1-1.3 | 15-17 | **18-20** |
| `count(DISTINCT)` of 12 hopping windows | 30.9-31.0 | 7.5-7.7 | 34-35 | 12 |
| the previous ping, by `max` | 27.7-29.8 | 5.5-6.1 | 71-75 | 16-31 |
| `EXISTS` of a scan in the five minutes before | 9.6-10.3 | 5.8-7.4 | 56-66 | 12-14 |
| heavier than the depot's mean | 15.1-15.5 | 13.2-14.1 | 889-902 | 16-18 |
| an age in whole minutes | 1.9-2.8 | 2.4-2.6 | 233-467 | 18-20 |
| zones by a prefix | unfinished at 25 s | 0.3-0.4 | | |
| the oldest 50 by `now() - ts` | unfinished at 25 s, in one run | 1.6-1.8 | | 11-14 |
| the oldest 50 by `ts`, for comparison | 1.7-2.0 | 1.3-1.6 | 11-15 | 10-11 |

Panes cost a little where nearly every row of a tick has a group of its own, since a changed group is two updates.

`testing/engine/tests/pairs.rs` counts the updates of over a hundred spellings at 400 rows and at 3,200. The oracle has a generator for these shapes, and for shapes that just miss a rule's conditions.

## Wrong guesses

- **That the best value is null if nulls sort first and one exists.** A second bound on that value rejects the null, and the row then lost its match. The oracle found it within 20 seeds.
- **That the rules could run before failing rows are matched with their [partners](errors-of-excluded-rows.md).** A sweep hides from that pass which columns are the outer row's. A cast in another subquery then failed for a row that nobody had asked for.
- **That overflow may be ignored, as a band join does.** `max(pence * 1000)` and `until + 1` were then computed for keys without a match, and an end of 2147483647 is usual. Now a rule declines
  unless the written plan computed the same value for every row, and the bounds of periods saturate. `rewritten_errors.story` has this case and the one before.
- **That more bounds never hurt.** A loose implied bound was chosen ahead of the k-th time, and one row cost 3,253 updates and not 50. Implied bounds are now used only where the written ones make no band.

## What is left

- A sweep makes a change to an inner row cost the outer rows up to the next inner row. With few inner rows and a narrow window, the band join was cheaper. Replicated sides keep the band join.
- `SELECT * FROM scans LIMIT 10` still reads the table. The manual promises the ten least rows, and the contract that every node chooses alike. Without an index on the first column, that takes a scan.
  A table that is kept by time could give its oldest rows instead, but that changes the answer, and its schedule would have to be published at every tick.
- The backfills of a `jsonb_agg` for each parcel, and of a float's mean out of `jsonb`, are spent in parsing JSON and in exact sums. No function has a tenth of either profile, and no plan avoids them.
- An order by an age in hours, or by a rounded age, still revisits every row. Its ties are not those of the time: a count of hours loses microseconds from an age of 11,400 years.
- A `count` or a `sum` under an inequality still lists its pairs. In a sweep, one early row would revise every later inner row, however few the outer rows are.
- Geofences and the nearest depot have no index.
