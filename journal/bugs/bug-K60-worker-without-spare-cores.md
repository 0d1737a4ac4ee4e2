# A worker with no cores to spare may never catch up

**This bug is open.**

**Found by** a reading of the manual (a model).

**How it showed.** Its shard has one replica, and `cluster up` waits and says so.

**Cause.** Input is admitted as fast as the faster replica applies it.

**Test.** `the_thread_goes_on_after_a_job_has_lost_a_page` in `crates/state/src/trace/merge_thread.rs` shows that the other half of this entry, a merge thread that ended, had been fixed.

**What was weighed.** Slowing input for the slower replica would let an unhealthy node cost more than a dead one. Longer steps are work on speed. Neither was built.

**What has changed since.** Much of it was the shortcut, which kept ending a replica that was gaining. With that mended, a worker with a tenth of its CPU to spare [caught up in about a minute](../an-emptied-worker.md#a-tenth-of-the-cpu-to-spare). One with none still does not.
