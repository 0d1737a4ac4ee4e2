# Dimensions are joined last

**Problem.** Marrow's joins were built as `latest JOIN (manifests JOIN routes)`, with the inner join stored. One changed route rewrote a row for each of its
parcels, even if no view read the changed column, and every view of parcels waited. With a billion scans held, a change to the busiest route took 1.2 to 1.5 s.

**Options.**

| option | a changed column | an inserted or deleted route | why not |
| --- | --- | --- | --- |
| [skip unread columns in running joins](unread-columns.md), as before | each parcel of the route | each parcel | the stored join is rewritten anyway |
| delta joins, which store no intermediate result | each parcel, if the column is read | each parcel | the rows still reach every aggregate |
| group by the foreign key below the join, in every view | groups | groups | a view by customer, kind and service would get about a group for each parcel |
| one shared join with the routes' keys, and groups above it | groups | each parcel, for every view | views that need not wait would share the operator |
| group below the join, but join only the keys where that would add much work and no column is read (chosen) | groups | each parcel, in the views that join the keys | |

The last two were judged from their plans and not measured against each other. The chosen one costs a second lookup for each scan.

**How it works.** `crates/plan/src/lower/dimensions` flattens a query's inner, left, semi and anti joins, and takes out the dimensions. Whatever the rest of the query reads of the
other tables becomes a key, and the sums, extremes or first rows of each key are computed before the dimensions are joined. Counts and `DISTINCT` need no operator of their own for
this: an arrangement of the keys holds each combination once, with its number of copies, and needs no exchange. A distinct count is added up from those of the routes if each value
belongs to one route, as a parcel does. The partial top-k uses the whole order of the final one, tie-breaks included, so the answer is the same as without the rule.

**Measurements.** One run each, on a shared machine with a load average above 100, so trust the counts more than the times. The builds also differ by a few other changes.

These are the updates that Marrow's 600 views take, on 2 workers, when the route of all the parcels changes. The parcels are at 400 hubs.

| parcels | column | before | after |
| --- | --- | --- | --- |
| 20,000 | `region` | 724,859 | 6,479 |
| 200,000 | `region` | 7,580,604 | 16,043 |
| 200,000 | `dest_hub` | 7,581,825 | 38,445 |
| 200,000 | `planned_minutes`, which no view of parcels reads | 7,615,736 | 93 |

The count still grows a little. A join reads a combination of keys once from each run of an arrangement that holds it, and the larger table was loaded in more batches. With one batch,
`testing/engine/tests/work.rs` finds the same count for 300 parcels and for 30,000.

Ordinary traffic costs more than before, which we had hoped to avoid:

| workload, on 4 workers | operators | updates | state | CPU |
| --- | --- | --- | --- | --- |
| Marrow, 2.5 million rows at 100,000 a second | 351 to 377 | 174 to 181 million | 190 to 184 MB | 17.3 to 19.2 s |
| `depot_dashboards.py`, 17 s at 30,000 a second | 1,232 to 1,377 | 209 to 188 million | 308 to 315 MB | |
| `text_keyed_network.py`, 17 s at 10,000 a second | 1,138 to 1,227 | 49 to 54 million | 278 to 240 MB | |

Much of the extra work in Marrow proved to be [a top 25 for each route](winning-back-cpu.md). The rest includes the second lookup, and two views that now store each pair of route and hub, where they used to filter at once.

**Wrong guesses.**

- We expected views that read no column of the routes to share one join with the routes' keys. Their filters were too selective for that join to be built, so each made its own. Those
  with a selective filter now join the routes last too, on top of the join that the other views have.
- The older rule for grouping below a join fired first on the joins with keys alone, and grouped bookings by customer, service and route, which reduced nothing. It now gives way wherever the
  rows are stored for other queries anyway.

**What is left.** The partial top-k ran before a filter on the dimension, so a view of the newest mishaps ranked every scan, until [a later change](unseen-queries.md). An argument that can fail is not summed early, since
the join might have removed the row on which it fails. Among hundreds of different queries, a table that is not known to be small is left where it was, because
[grouping early cost those 60% more](sharing-and-narrowing.md).
