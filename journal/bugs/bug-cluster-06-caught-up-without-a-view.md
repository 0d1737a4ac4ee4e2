# A restarted worker had caught up while it was still computing a view

**How it showed.** A view was created while a worker was down. `cluster start` returned at once, and when the other worker was then stopped, the view gave no answer until it had been computed again.

**Cause.** A view without content counted neither towards a replica's lag nor among its troubles.

**Fix.** Each leader tells the others how far it has got with each view, and compares (`crates/cluster/src/replica/takeover.rs`). A replica has not caught up while it lacks a view that another
has advanced in the last 30 s. It must bring such views up to the time at which it started, and is set a new goal whenever a view is well behind the other replica's. So a view that is suspended, stands still
or is backfilling everywhere holds up nothing. A limit of four goals in a row was later [removed](bug-found-349-caught-up-amid-new-views.md). A live query counts if it is older than the replica.

Gateways still rely on a replica that lacks a view, since two replicas that each lack a different one serve them all.

**Test.** `a_new_replica_has_not_caught_up_until_it_has_computed_the_views_that_the_other_serves` in `crates/cluster/src/tests/failover.rs`, and `crates/cluster/src/replica/takeover_tests.rs`.

**Cost.** A new replica counts as caught up 1.5 to 2 s later at the least. Leaders ask their shard's workers twice a second, and no longer only in trouble.
The response `Condition` has the new field `complete`. For a replica of 0.1.0, its list of fresh views stands in.
