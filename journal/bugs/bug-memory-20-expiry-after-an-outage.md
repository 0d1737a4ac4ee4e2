# Expiry after an outage ended the process several times

**How it showed.** Twelve million rows with one event time expired at a start under `--memory 256MiB`. Three or four starts were killed at a tenth over the budget.

**Cause.** There were two peaks. At the first, two seconds after the start, 100 of 262 MiB were resident but not allocated, much of that in huge pages.

The second grew slowly. Until the retractions have been merged with the rows that they undo, the views' directories of keys hold both, and so take twice their usual memory. That is what
the last resort is for. But it does not count a shortage while the replica replays the log, and a replica that is stuck on one large time counted as replaying.

**Fix.** Small budgets have [no huge pages](bug-found-94-huge-pages-under-a-small-budget.md).
While the process is over its budget, the queues keep only a quarter of their usual memory.
A replica that has read no tick since the last review does not count as replaying, so after five seconds of shortage its costliest view is suspended.

**Test.** `a_replica_that_reads_no_more_ticks_does_not_count_as_replaying_however_far_behind_it_is` in `crates/cluster/src/replica/resources_tests.rs`, and
`a_pool_gives_up_most_of_its_memory_while_the_process_is_over_its_budget` in `crates/dataflow/src/buffer.rs`.

**Cost.** The process survives, but views whose directories fill a quarter of the budget are suspended by such an expiry, as they would be by a `DELETE` of all their rows, and need a `RESUME`.

**Review.** Twelve million rows with one event time, under a `count(DISTINCT)` and a self-join, expired at a start under 256 MiB. The first start lived, peaked at 227 MiB, and counted no rows. The join had been suspended for its size during the load, so it took no part in the expiry.
