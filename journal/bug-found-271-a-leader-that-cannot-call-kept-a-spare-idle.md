# A worker that could be called but could not call kept a healthy one idle

**How it showed.** In the logs of a run of `cut-amid-starts`, a shard had one working replica for as long as the fault lasted, although a healthy worker was idle.

**Cause.** The ill worker heard from nobody, so it formed a replica, which was stuck. A stuck replica ends when its leader sees that another is well, and this leader saw no other.
The healthy workers could still ask for its status, so they counted two replicas and formed no more.

**Fix.** A worker that decides whether to form a replica does not count one that is stuck while another is well. If the stuck one recovers, one of the three ends as surplus.

**Test.** `a_spare_replaces_a_stuck_replica_that_does_not_end_but_only_beside_one_that_is_well` in `crates/cluster/src/placement/membership_tests.rs`.

**Cost.** A spare begins 5 s sooner than it did, so it does needless work if the stuck replica recovers in that time.
