# A slow live query kept a standby pool from taking over

**How it showed.** A role that could only read subscribed to a costly query. `upgrade` then reported for ever that a worker was behind the log, although every view was fresh.

**Cause.** A standby replica counted as fresh only if every feed with content was within half a second of the log, and live queries have feeds too. Since live
queries that keep falling behind are stopped, the first reproduction ended after half a minute. But one that is a few seconds late is never stopped, and a
reader can start another whenever one is. Nor was a query stopped that had no content yet, however far its backfill fell behind. Checkpoints wait for it, and
a standby worker needs a checkpoint.

**Fix.** Only views that an administrator has created count, both for their lag and for their failures. The reason names the slowest view. A live query without content is
stopped by the same rule as any other, judged by the time that its backfill has reached.

A reader who starts another slow query whenever one is stopped still held up a standby pool, by another cause, which is [found-110](bug-found-110-slow-live-queries-in-turn.md).

**Test.** `a_standby_pool_waits_for_a_view_that_lags_and_names_it_but_never_for_a_live_query` in `crates/cluster/src/tests/failover.rs`, and
`a_live_query_is_blamed_for_a_backfill_that_falls_behind_unless_the_replica_began_with_it` in `crates/cluster/src/replica/live_lags.rs`.

**Cost.** A live query that the old pool kept fresh may be late for a while after the new one has taken over. A live query is stopped if one step of its
backfill takes about half a minute, where a step is a slice, or all of a table of under 100,000 rows.
