# A spare that was cut off had every replica compute its views again

**How it showed.** An idle spare was cut off for 4 s. When it came back, all replicas of all shards ended, and no view advanced until each had been computed from the tables.

**Cause.** The spare took its silent peers for proof that the shard had no checkpoint. It then waited for the log, and started a new build on that outdated evidence.

**Fix.** Only `choose_start` (`crates/cluster/src/placement/recovery.rs`) starts a new build now. It asks the log first and the workers afterwards. No replica of the shard
may be running, and a leader of the next shard must answer and confirm that it hears none that has caught up or runs from a checkpoint. Unless every worker says that it holds no checkpoint
at all, that must stay so for 10 s.

**Test.** `a_worker_without_a_checkpoint_that_cannot_reach_its_peer_starts_no_new_build` in `crates/cluster/src/tests/failover/illness.rs`.

**Cost.** A rebuild that is needed begins 10 s later if a worker is silent or holds a checkpoint that is of no use. The response `Condition` has the new field `shards_at_work`.
