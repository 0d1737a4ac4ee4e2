# A slow live query kept a standby pool from taking over

**How it showed.** A role that could only read subscribed to a costly query. `upgrade` then reported for ever that a worker was behind the log, although every view was fresh.

**Cause.** A standby replica counted as fresh only if every feed with content was within half a second of the log, and live queries have feeds too. Since live
queries that keep falling behind are stopped, the first reproduction ended after half a minute. But one that is a few seconds late is never stopped, and a
reader can start another whenever one is.

**Fix.** Only views that an administrator has created count, both for their lag and for their failures. The reason names the slowest view.

**Test.** `a_standby_pool_waits_for_a_view_that_lags_and_names_it_but_never_for_a_live_query` in `crates/cluster/src/tests/failover.rs`.

**Cost.** A live query that the old pool kept fresh may be late for a while after the new one has taken over.
