# Share state whole, or cut it to size?

**Problem.** Fourteen of Marrow's queries read `parcels`, the latest scan of each parcel joined to its manifest and its route,
each with its own filter and columns. A classic planner pushes those filters below the joins, and so builds fourteen joins.
One that never does shares them all, but then stores every scan by its hub for a query that wants one scan in a thousand.
Views are planned before their data arrives, and every cell must plan them alike, so there are no statistics to decide by.

**How we knew.** A throwaway driver fed Marrow's traffic straight to the engine: 600 views, 4 workers, 50,000 scans a second for
25 s of commit time in 50 ms ticks, ending with 1.5 million scans held. Commit 967c81a, with one rule switched off at a time,
one run each. The machine's load average was about 150, so take CPU times as good to a tenth; counts and bytes are exact.

**Options.**

| option | nodes | updates a second | state | CPU |
| --- | --- | --- | --- | --- |
| always narrow: filters and columns go down first | 449 | 6.4 M | 208 MB | 92 s |
| always whole: filters wait until after the join | 339 | 6.2 M | 257 MB | 85 s |
| whole once the narrow copies would cost as much | 354 | 5.2 M | 127 MB | 71 s |
| the same, with the views made one statement at a time | 439 | 6.9 M | 143 MB | 81 s |

**Choice.** The third. Each query is first lowered as if everything were shared, and notes for each whole node what a narrow
copy would cost beside it: a guess at its filter's selectivity, times a share for its columns. A node is built whole when those
fractions add up to one, or when it exists. Views that come one at a time pay for the narrow copies of the first few, which is
the last row, and are never planned again.

This only works if different queries come to the same joins. So the order of joins looks at tables and keys and not at
filters: lookups are joined from the tips of the snowflake inwards, `latest JOIN (manifests JOIN routes)`, and the fast stream
makes one probe and is never stored under another key.

**Wrong guesses.**

- We took every equality between two sides for a key. `parcels WHERE hub_id = dest_hub` then built two arrangements of its
  own, by parcel and hub. Now, if some of the keys already find one row, the others are a filter on the shared join.
  That in turn was wrong for `price = max(price)` by minute, where each new maximum would have met the whole minute's rows. So the
  rule holds only where the row that is found is a table's, or the other side needn't move to find it.
- We expected aggregating below a join to matter for Marrow, since five of its views count events by the region of a hub or a
  route. Switching the rule off changed nothing: 127 MB, 5.2 M updates, 67 s. Once the other columns are pruned, an arrangement
  of hub ids consolidates into a count for each hub by itself. The rule stays for aggregates that have arguments: with only
  `sum(device_id), max(scanned_at)` by region over the same tables, state is 27 MB with it and 39 MB without.
- At first an expression that can fail was computed before a narrow arrangement but after a whole one, so what was shared could
  change a view's errors. Now it waits for the join either way.

**What it doesn't do.** Aggregates are not moved below a join when their arguments can fail, as `price * quantity` can, and of several
outer joins in a row they pass only the last.

**Later.** With 600 unlike views over nine joins, aggregating first gave 170 views a join of their own, and saved nothing: by then the
stream was stored for the others anyway. So unless the other side is small, the rule now gives way where the stream's whole arrangement is
shared. That took the workload from 22.1 cores to 13.9, with the same checksum of all output.

Where the whole node is already arranged by the join's key, [a later rule](no-copy-under-the-same-key.md) decides.
