# Expiry after an outage ended the process several times

**How it showed.** Twelve million rows with one event time expired at a start under `--memory 256MiB`. Three or four starts were killed at a tenth over the budget.

**Cause.** There were two peaks. At the first, two seconds after the start, 100 of 262 MiB were resident but not allocated, much of that in huge pages.

The second grew slowly. Until the retractions have been merged with the rows that they undo, the views' directories of keys hold both, and so take twice their usual memory. That is what
the last resort is for. But it does not count a shortage while the replica replays the log, and a replica that is stuck on one large time counted as replaying.

**Fix.** Small budgets have [no huge pages](bug-found-94-huge-pages-under-a-small-budget.md).
A replica that has read no tick since the last review does not count as replaying, so after five seconds of shortage its costliest view is suspended.

**Test.** `a_replica_that_reads_no_more_ticks_does_not_count_as_replaying_however_far_behind_it_is` in `crates/cluster/src/replica/resources_tests.rs`.

**Cost.** The process survives, but views whose directories fill a quarter of the budget are suspended by such an expiry, as they would be by a `DELETE` of all their rows, and need a `RESUME`.
