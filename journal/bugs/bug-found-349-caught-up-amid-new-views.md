# A slower worker had caught up amid a stream of new views

**How it showed.** One worker ran a fifth of the time, and costly views were created one after another. After the fourth, `cluster start` said that it had caught up. When the other worker was then killed,
the newest view gave no answer until it had been computed again.

**Cause.** The fix of [cluster-06](bug-cluster-06-caught-up-without-a-view.md) left a replica alone for 15 s after four goals in a row, so that a resize would always end. A replica could also pass between two goals,
if it finished one view within 2 s of the other replica's finishing the next.

**Fix.** There is no limit on goals (`crates/cluster/src/replica/takeover.rs`). Cheap views need none, since a view sets a goal only once it has been behind for 2 s. A replica that has taken more than 3 s over a goal
does not get those 2 s, and so has caught up only once it lacks nothing, or has met a goal quickly. Ad-hoc queries no longer count, or any role could now hold up a restart.

**Tests.** `a_replica_cannot_take_over_while_it_keeps_finishing_new_views_late` and `a_stream_of_cheap_views_does_not_keep_a_replica_from_catching_up_after_costly_ones` in `crates/cluster/src/replica/takeover_tests.rs`.
They replace a test that required the limit.

**Cost.** A restart or a resize waits, and says for what, for as long as one replica keeps finishing new views late, or keeps lagging far more than the other with one view.

The check still describes a moment up to about 4 s ago. No check can rule out that the faster replica finishes a view just after it.

**Review.** The first case and the reproductions of cluster-06 and cluster-13 pass. While a limited role kept creating views that took up to 5 s, a restart, two resizes, a reshard and an upgrade each ended within 11 s on an overloaded machine.
The fault suite, which creates views all the time, got through four resizes. By reading, a role with a `VIEW LIMIT` can hold up a restart for as long as one replica is much slower than the other. Promise 8 asks for that, and the manual now says what to do.
