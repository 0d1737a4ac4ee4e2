# A burst of ticks stalled a replay for good

**How it showed.** In [one run of the history checker](../checking-the-promises.md#what-is-left), all views of two shards stopped while they were being computed again after a `PURGE`.
Every worker was idle. A restart of the whole cluster cured it.

**Cause.** A replica that replays the log keeps its tables within 16 ticks of its views, unless those are left behind. A stuck view was left behind only if it also lagged the tables by over 250 ms.
But every change of the catalog gets a tick of its own at once, and with several shards so does every ad-hoc query. Sixteen such ticks spanned 112 ms, so the replica read no further and the lag never grew.

The views of shard 0 were stuck because shard 1 would send nothing more for them. An `ALTER TABLE` had replaced them 22 s later in the log, and a shard stops sending for a view as soon as it reads that tick, or
leaves the view out if it starts later. Only that same tick could have freed shard 0. Shard 1 then waited for shard 0 in the same way. The outage of the log played no part: the clients' errors show that the stall began 13 s before it.

The window of 16 ticks is in 0.1.0 too. So is the same flaw in the other window, which one tick of a million rows fills.

**How we knew.** We replayed a copy of the cluster's log, with each worker's look at the head of the log set to the time at which it had started. Shard 1 was stopped after one tick in the burst, and was restarted with
a later head. Shard 0 then stood at the very time that the stuck cluster had reported, with no room for a tick. With the fix, the same replay caught up. Which tick shard 1 had reached in the first run is inferred from that time.

**Fix.** A view that is stuck is left behind however little it lags.

**Test.** `a_replay_gets_past_a_burst_of_ticks_although_another_shard_has_left_some_of_its_views_out` in `crates/cluster/src/tests/sharding.rs`, and
`stuck_views_hold_back_no_tick_however_little_time_the_ticks_in_the_window_span` in `crates/log/src/flow_control/views_tests.rs`.

**Cost.** None.

**Review.** A cluster of two shards had random sets of workers killed 25 times, and 26 disks wiped, around 7 purges. Bursts of 30 definitions and 30 ad-hoc queries, a `TRUNCATE` and a change of retention were sent while the workers were down,
and another burst during the replay. Every view answered within 6 s of the last fault, and was right. The runs do not show whether the window of 16 ticks ever filled with a stuck view.
