# A gateway with a full disk was ready

**How it showed.** A gateway had no room for a large view. Reads of it got 500 and the advice to suspend the view, while the other gateway answered. `/readyz` succeeded, and the node had caught up.

**Cause.** The check asked only whether the replicas were sending, and not whether the gateway had kept what they sent.

**Fix.** A gateway is not ready while a view has stopped in its own feed, or is being fetched again after its disk refused it (`Feed::missing_views` in `crates/cluster/src/feed/mod.rs`).
Live queries do not count, since any role may start one. A read of a view that found no room gets 503, and is told to try another node.

**Test.** `a_view_that_a_mirrors_disk_refused_is_fetched_again_but_never_from_the_middle_of_a_transfer` in `crates/cluster/src/feed/large_tests.rs`.

**Cost.** Such a gateway loses its clients for the other views too, unless no gateway is ready. Once its disk has room, the next attempt to fetch the view may be five minutes away.
