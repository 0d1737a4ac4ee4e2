# A rolling update stuck if a replica had several processes

**How it showed.** In one shard with two replicas of two workers, the first worker to be restarted with the next release never passed its check.

**Cause.** A worker refuses to join a replica of another state version, and placement knew nothing of versions. The old worker kept inviting the new one, and
no second replica formed.

**Fix.** While a cluster of one shard lacks a replica, its workers ask each other for their state versions, and a replica is drawn from one version. If there
are enough workers but neither version has that many, those of the more common version form a smaller replica. It counts for the check, and makes way when
another worker of its version is free. Workers of 0.1.0 form no such replica, so they are passed over after 5 s each, and the new ones form it.

**Options.** The check could have passed with one replica. The next restart might then have ended that one.

**Test.** `a_rolling_update_in_any_order_leaves_two_replicas_after_each_step_and_one_throughout` and
`workers_of_two_versions_form_a_smaller_replica_of_the_version_that_more_of_them_have` in `crates/cluster/src/placement/membership_tests.rs`.

**Cost.** The worker protocol has a new request, which a worker of 0.1.0 logs as unknown. The smaller replica has at least half the usual workers, or beside 0.1.0 as few as
one. If those cannot keep up with the input, the update still waits, and `cluster upgrade` is the way to go on.
