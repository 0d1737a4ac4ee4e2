# One worker's full disk stopped a live query

**How it showed.** The disk of one worker was filled, and a subscription to a live query ended with `view_suspended`, although both replicas were serving it.

**Cause.** A replica suspended a live query in the log for any trouble at all, without asking its peer.

**Fix.** A live query that lacks disk or memory is reviewed as a view is, so it is stopped only if no other replica can serve it. One that fails, passes its role's limit
or keeps falling behind is still stopped at once.

**Test.** `a_query_that_only_lacks_room_on_one_worker_is_not_stopped_everywhere_at_once` in `crates/cluster/src/replica/driver/periodic_checks.rs`. It tests
the decision alone, since the real case takes hundreds of megabytes.

**Cost.** A live query that exhausts both replicas is stopped about a second later. A replica that alone has no memory for one resigns.
