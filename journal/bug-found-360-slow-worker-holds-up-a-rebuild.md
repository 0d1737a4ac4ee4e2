# One slow worker held up every view after a purge

**How it showed.** In [a run of the history checker](checking-the-promises.md#what-is-left) on two shards, one worker ran a tenth of the time, and a table was purged. No view answered for a minute, while
the other worker of that shard was idle. The contract says that a slow node costs no more than a dead one. With a million rows and four views, the views came back after 92 s beside a slow worker, and after 8 s beside a dead one.

**Cause.** With several shards, a worker that had no checkpoint waited for one from the replica whose leader has a lower rank, unless that was [stuck](bug-cluster-04-stuck-senior.md). A slow replica is not stuck,
so it alone computed the shard's views.

**Fix.** A worker waits for a replica that has yet to catch up only if it cannot join the current build from the log's tables. Joining disturbs no other shard.
The same million rows then took 17 s beside the slow worker. Each figure is from one run on an overloaded machine.

**Test.** `a_replica_does_not_wait_for_the_checkpoint_of_one_that_is_slow_to_compute_its_views` in `crates/cluster/src/tests/failover/illness.rs`.

**Cost.** After a purge, both replicas of each shard read the tables from the stores and compute the views, as they do in a cluster of one shard. A standby pool still computes them only once.

**Review.** Every answer matched a model, and `VERIFY` found no difference, after purges under load on two shards, and on three with a root shard while views were created and dropped. The cases were a slow first
replica, a slow second one, the death of either, the loss of one or both of a shard's disks, and the death of all workers.

The fix changed `workers_are_doubled_and_halved_and_every_node_restarted_under_load`, which had allowed three starts from the tables on three shards. That count was wrong: it required the second replica of a new
cluster to wait for the first, which is this bug. The new assertions were as strict about resizes and restarts, but would also have passed if no start had been logged at all. The test now requires one in each shard again.
