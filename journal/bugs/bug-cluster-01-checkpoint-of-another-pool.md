# A new pool of workers loaded an old pool's checkpoints

**How it showed.** An upgrade just after a resize left a view that was being backfilled with counts that were too high, for good and with no
error.

**Cause.** The new pool's workers got the names, and so the folders, of workers that had been drained. A checkpoint recorded its shard and
its build, and two pools that have never been rebuilt have equal builds. So the new pool restored the old one's state, but followed only its
own slices, and read some rows twice.

**Fix.** A checkpoint records its pool, and a worker of another pool skips it.

**Test.** `a_worker_of_a_new_pool_refuses_the_checkpoints_that_an_old_pool_left_in_its_folder` in `crates/cluster/src/tests/failover.rs`.

**Cost.** A checkpoint's manifest has a new field, `pool`.
