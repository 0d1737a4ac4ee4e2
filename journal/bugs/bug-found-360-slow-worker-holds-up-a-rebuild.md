# One slow worker held up every view after a purge

**How it showed.** In [a run of the history checker](../checking-the-promises.md#what-is-left) on two shards, one worker ran a tenth of the time, and a table was purged. No view answered for a minute, while
the other worker of that shard was idle. The contract says that a slow node costs no more than a dead one. With a million rows and four views, the views came back after 92 s beside a slow worker, and, at a second purge, after 8 s beside a dead one.

**Cause.** With several shards, a worker that had no checkpoint waited for one from the replica whose leader has a lower rank, unless that was [stuck](bug-cluster-04-stuck-senior.md). A slow replica is not stuck,
so it alone computed the shard's views.

**Fix.** A worker waits for a replica that has yet to catch up only if it cannot join the current build from the log's tables. Joining disturbs no other shard.
The same steps then took 17 s beside the slow worker, in two runs on an overloaded machine. The logs of one show that 10 s of those were not the slow worker's doing.
The first purge found that the log no longer had the build's tables, and so the workers waited that long before they asked for a new build. The second purge did not have to.

**Test.** `a_replica_does_not_wait_for_the_checkpoint_of_one_that_is_slow_to_compute_its_views` in `crates/cluster/src/tests/failover/illness.rs`.
`workers_are_doubled_and_halved_and_every_node_restarted_under_load` expected one start from the tables for each shard. It now allows one for each replica while the cluster comes up, and still none afterwards.
In the test of [found-303](bug-found-303-waiting-worker-hides-lost-messages.md) the second worker now joins, and no longer waits. So
`a_shard_that_has_lost_its_state_asks_for_a_new_build_if_the_other_shards_second_worker_only_waits` has an impostor do the waiting.

**Cost.** After a purge, both replicas of each shard read the tables from the stores and compute the views, as they do in a cluster of one shard. A standby pool still computes them only once.

**Review.** Every answer matched a model, and `VERIFY` found no difference, after purges under load on two shards, and on three with a root shard while views were created and dropped. The cases were a slow first
replica, a slow second one, the death of either, the loss of one or both of a shard's disks, and the death of all workers.

The fix changed `workers_are_doubled_and_halved_and_every_node_restarted_under_load`, which had allowed three starts from the tables on three shards. That count was wrong: it required the second replica of a new
cluster to wait for the first, which is this bug. The new assertions were as strict about resizes and restarts, but would also have passed if no start had been logged at all. The test now requires one in each shard again.
