# A healthy replica waited for one that was cut off from the stores

**How it showed.** With two shards, one worker could not reach the stores. After a `PURGE`, its peer waited for it to take a checkpoint, and no view answered. No spare replaced it.

**Cause.** A replica took precedence by its leader's rank, whether or not it could advance.

**Fix.** A leader reports that its replica is stuck once it has not reached the stores, the sequencers or some other shard for 10 s, or when one of its disks hangs.
Nobody waits for such a replica, and it does not count as caught up. If the other replica is well, it ends after 5 s, and its leader stands aside until the log answers.
So when the whole log is down, no replica ends. A replica that ends for falling behind also leaves a spare time to take its place.

**Test.** `a_replica_does_not_wait_for_the_checkpoint_of_one_that_is_stuck` and `a_worker_that_reaches_no_sequencer_says_that_its_replica_is_stuck`
in `crates/cluster/src/tests/failover/illness.rs`.

**Cost.** Each leader asks for the log's head once more every second. The response `WorkerStatus::Leading` has the new field `is_stuck`.
