# A new replica had caught up while a view stood at a checkpoint of the last tick

**How it showed.** `old_replicas_make_way_only_once_the_new_one_has_computed_their_views` failed once on a busy machine. A replica of a new size said that it had caught up while it was still computing a ranking.
A resize would then have ended the old replicas, and that view would have given no answer until it was computed. With idle ticks 900 ms apart, the test failed in ten runs of ten.

**Cause.** The fix of [cluster-06](bug-cluster-06-caught-up-without-a-view.md) asks that each view reach the time at which the log ended when the replica started. A view that is being computed again stands at the time of its checkpoint.
If the log made no tick between that checkpoint and the start, the view had met its goal without doing anything.

**Fix.** A view must pass the goal's time (`crates/cluster/src/replica/takeover.rs`). It is also held to the goal as soon as the other replica keeps it fresh, and not only once that replica has reported the goal's own time.
The ten runs then passed.

**Test.** `a_view_that_stands_at_a_checkpoint_of_the_last_tick_has_yet_to_be_computed` in `crates/cluster/src/replica/takeover_tests.rs`.

**Cost.** A replica needs one more tick to catch up. If a view stands still on both replicas at the very tick of the goal, it needs up to 30 s, after which that view no longer counts as served.

**Review.** The reproductions of cluster-06 and cluster-13 pass, and so does the first with ticks a second apart. An idle cluster of two shards, with suspended, broken, constant and backfilling views, was restarted, resized and upgraded from 0.1.0.
A replica whose peer was of 0.1.0 caught up in 3 s. None failed to catch up, and none was seen to say so too early. With ticks a second apart, a worker that was killed just as an endless backfill began took 33 s instead of 14.
Killed two ticks later it took 11 s, so this appears to be the wait of 30 s above.
