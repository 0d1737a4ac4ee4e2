# Groupings beside joins

**Problem.** Without hints, each grouping by parcel exchanged the scans for itself, although a join had already partitioned them so. Some then ran on a third of the workers, and were copied again for the next join.
In `unlike_views.py`, 481 arrangements followed an exchange, and many held only what a grouping just below them held.

**How we knew.** `operators --plans`, on recordings of the six open workloads. In the four that have 600 views, no operator took over 8% of the time.

**Method.** Two workers, with `--tick-ms 400 --warmup 22 --seconds 8` and a retention of 20 s. The unhinted workload ran at 50,000 rows a second, and `unlike_views.py` at 30,000.
`long_journeys.py` ran at 10,000 with 60 s loaded, and `--tick-ms 100 --warmup 3 --seconds 8`. One build had a switch for each rule, and all its variants ran at once, on a machine whose load average was about 100.
Each figure is one run. Seconds are the whole process's user time, and a difference of under 4% is noise. Every run of a workload gave the same checksum of all output.

| workload | rules | CPU, s | updates a second | MB | operators |
| --- | --- | --- | --- | --- | --- |
| unhinted | none | 31.8 | 14.02 million | 267 | 777 |
| | all (two runs) | 28.5, 29.5 | 13.77 | 278, 277 | 770 |
| | all but 1 | 32.0 | 14.03 | 269 | 775 |
| `long_journeys.py` | none | 11.7 | 1.18 | 395 | 112 |
| | all | 10.7 | 1.24 | 391 | 113 |
| `unlike_views.py` | none | 51.2 | 34.32 | 496 | 5,093 |
| | all | 48.8 | 32.76 | 438 | 4,875 |
| | all but 2 | 49.0 | 32.89 | 438 | 4,887 |
| | all but 3 | 49.8 | 33.45 | 471 | 4,968 |
| | all but 4 | 49.5 | 32.84 | 447 | 4,890 |
| | all but 5 | 49.8 | 33.19 | 450 | 4,954 |
| | all, and no early aggregation whatever | 48.6 | 32.01 | 402 | 4,789 |

1. A grouping reads the stream's arrangement, if a join has built one by one of its columns (`lower/partitioned.rs`). The unhinted workload then holds 4% more.
2. A grouping that a join looks up is partitioned for that join, and makes no group for null (`lower/join/grouped.rs`). It applies to few of these views.
3. With per-query placement, counts are not aggregated below a join, whose arrangement counts equal rows anyway.
4. With per-query placement, nothing is aggregated below a lookup in a table that expires. Orders have three lines each, so that removed few rows.
5. `NOT IN` stores only the left rows that are null for its test of an empty subquery. It does not look for nulls in a subquery that has `IS NOT NULL`.

Dropping early aggregation altogether looks best here. We kept it, because 20 s of rows hide what it is for: sums by product stay bounded over eight hours, and a copy of the rows does not.
For the same reason rules 3 and 4 were afterwards limited to per-query placement, which only `unlike_views.py` has.

**`lag` no longer sorts its output.** The operator computes each neighbourhood as it was and as it will be, and sorted both to cancel the rows that agree. Where no row has copies, it now compares each row's two places.
Three simultaneous pairs on `truck_pings.py` took 6.75, 6.48 and 6.73 s against 6.81, 6.58 and 7.06. That is within the noise, and the new build had other changes too.

**Wrong guesses.**

- We expected errors and repeated expressions to matter. All the `Failures` nodes together take 1 to 3%.
- We filtered out the rows without a value below `max(x)`, where `HAVING` rejects null. It changed no plan of the unhinted workload, whose conditions stay above a join, so we removed it.

**Not built.** These gains are estimates from the same profiles.

| option | what it would save | what speaks against it |
| --- | --- | --- |
| Fetch wide text after a top-k, and leave it out of whole arrangements. | A sixth of the state of `long_journeys.py`. | A later view that reads another column would build the joins again. |
| Serve an inner and an anti join of the same sides from one left join. | 3 to 4% of three workloads. | A left join makes two lookups for a right row that comes or goes. |
| Join a small dimension without storing the stream by its foreign key. | Up to a tenth of the CPU, and a third of the state, of the text-keyed workload. | Each change to the dimension would sweep the stream. |
| Let band joins share their points. | An eighth of the state of `truck_pings.py`. | The queries must agree on the columns first. |
