# Sound live queries were dropped after restarts

**How it showed.** A server was restarted four times in 10 s, its clock was set back meanwhile, and it dropped every live query. In two minutes of kills, it also dropped a sound
query along with one that was too slow to catch up. Both broke the fix of [found-05](bug-found-05-long-run-of-kills.md).

**Cause.** The two minutes were measured by the wall clock from the first start, and a start counted against all the queries unless all had caught up.

**Fix.** The time between two starts counts for at most 30 s. The record of failed starts names each query that has caught up in one of them, and those are spared.
It begins anew once the others have been dropped.

**Test.** `a_burst_of_restarts_is_not_made_long_by_a_step_of_the_clock_or_an_outage` in `crates/cluster/src/replica/failed_starts.rs`, and
`a_server_that_keeps_dying_soon_after_its_start_drops_the_live_queries_that_never_caught_up` in `testing/program/api/intruders.rs`.

**Cost.** Queries are dropped at the fifth start at the earliest, and not the fourth. One that ends the process only after it has caught up once is dropped two minutes later than before.
