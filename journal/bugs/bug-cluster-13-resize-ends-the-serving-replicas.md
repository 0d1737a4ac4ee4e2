# A resize ended both old replicas while the new one was still computing a view

**How it showed.** A top-k over a join stood still for 15 to 19 s during `cluster resize`, although no node failed.

**Cause.** A replica of a new size computes such a view again from the time of the checkpoint. That became a trouble only after 10 s, and the old replicas make way after 5 s.

**Fix.** The status by which replicas make way is now that of [cluster-06](bug-cluster-06-caught-up-without-a-view.md). The new replica must first bring the view up to the time at which it started.

**Test.** `old_replicas_make_way_only_once_the_new_one_has_computed_their_views` in `crates/cluster/src/tests/failover.rs`.

**Cost.** A resize takes as long as the slowest such view takes to compute, for each replica.
