# A change to a route met all its scans

**Problem.** Five of Marrow's routes change each second, nine times in ten only in `planned_minutes`, which no view of parcels reads. Yet each change
was joined again with every parcel on the route, and with each of their scans. With 519 million scans held, one to the second busiest route took 11 s
(`30a0706`). It grows with what is held, and nearly all of that is on disk.

**Cause.** Joins are [shared whole](sharing-and-narrowing.md), and built from the small tables inwards: `scans JOIN (manifests JOIN routes)`.

**Options.**

| option | a change to an unread column | a change of region | cost |
| --- | --- | --- | --- |
| cut the small table to the columns that the first views read | free | as before | a later view that wants another column builds every join again |
| have each running join leave out what no view reads (chosen) | rewrites the route's parcels in one arrangement | as before | none that we could measure |
| group before the small table is joined, where the groups tell its rows apart (chosen) | | meets parcels, but no scans | none: 4.43 cores against 4.54, one run each |
| group first for every query, by route as well | free | meets only groups | not built: about 0.8 cores, by the groups that it would add |

A join keeps no state, so what it leaves out can change from one tick to the next, as views come and go, with no plan changing. A row that is replaced by one
that differs only in unread columns is then not looked up at all. `testing/engine/tests/work.rs` counts the updates for both rules.

**Wrong guess.** We expected that not unpacking unread columns would also speed up every join. Marrow's dataflow and the 600 unlike views took the same
time to within the noise: what a lookup costs is finding the row, and its columns then lie in the same line of cache.

**What is left.** A change of region still meets each parcel of the route, in the views that go by each parcel's latest scan. The last option is the cure, and
would be right for a day's worth of state. It is wrong for a query whose other keys are already many, and the planner has no statistics to tell.

**Later.** The last option was built: see [dimensions are joined last](dimensions-are-joined-last.md).
