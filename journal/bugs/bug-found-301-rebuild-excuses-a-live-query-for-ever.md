# A rebuild excused a slow live query for ever

**How it showed.** A live query that did half a second of work at every tick was running when a table was purged. Five minutes later it was still running, and no checkpoint had been saved.

**Cause.** The fix of [found-251](bug-found-251-slow-live-query-across-a-restart.md) bounded the wait for a live query only after a restart from a checkpoint. A replica that started from the tables, or changed its size,
judged a live query only once it had passed the time at which the replica caught up.

**Fix.** Once such a replica has computed its views again, its live queries get two minutes more, and ten times as long as the tables and the views took. They are then judged by the usual rule.
The same query is now stopped 153 s after the purge. An independent reproduction, in which both workers lose their disks, now gets its checkpoint too.

**Test.** `a_replica_that_starts_from_the_tables_stops_a_live_query_that_never_catches_up` in `crates/cluster/src/tests/local.rs`, and
`a_rebuild_excuses_a_live_query_for_a_time_that_follows_from_how_long_the_views_took` in `crates/cluster/src/replica/live_lags.rs`.

**Cost.** A sound live query whose first answer takes longer than that is stopped after a rebuild. Its subscribers can ask for it again a minute later.

**Review.** A live query that could never catch up ran across a purge, a change of `--workers`, and the loss of all checkpoints. It was stopped after 151 or 152 s each time, and a checkpoint followed.
A sound live query beside it carried on.
