# One slow worker held up every view after a purge

**How it showed.** In [a run of the history checker](checking-the-promises.md#what-is-left) on two shards, one worker ran a tenth of the time, and a table was purged. No view answered for a minute, while
the other worker of that shard was idle. The contract says that a slow node costs no more than a dead one. With a million rows and four views, the views came back after 92 s beside a slow worker, and after 8 s beside a dead one.

**Cause.** With several shards, a worker that had no checkpoint waited for one from the replica whose leader has a lower rank, unless that was [stuck](bug-cluster-04-stuck-senior.md). A slow replica is not stuck,
so it alone computed the shard's views.

**Fix.** A worker waits for a replica that has yet to catch up only if it cannot join the current build from the log's tables. Joining disturbs no other shard.
The same million rows then took 17 s beside the slow worker. Each figure is from one run on an overloaded machine.

**Test.** `a_replica_does_not_wait_for_the_checkpoint_of_one_that_is_slow_to_compute_its_views` in `crates/cluster/src/tests/failover/illness.rs`.

**Cost.** After a purge, both replicas of each shard read the tables from the stores and compute the views, as they do in a cluster of one shard. A standby pool still computes them only once.
