# One worker's lack of memory failed queries

**How it showed.** A query with much state got status 413 while one worker's disk was full, and so did a window function when one worker had a small `--memory`.
The other replica could have answered both. These are siblings of [cluster-10](bug-cluster-10-full-worker-fails-queries.md).

**Cause.** Only a lack of disk counted as the replica's own trouble. State that cannot spill is a lack of memory, and a step that is too large for the budget is a failure.
With several shards, so is a lack of disk for the rows that a query sends to another shard.

**Fix.** In each case the gateway asks the other replica. With several shards, a replica that has such trouble with a query that was sent elsewhere reviews it as it
does a view, and so withdraws it only if no other can run it. The same now holds for a live query whose step is too large for one worker's budget.

**Test.** `a_query_that_only_lacks_room_on_one_worker_is_not_stopped_everywhere_at_once` in `crates/cluster/src/replica/driver/periodic_checks.rs`, and
`a_query_goes_to_the_other_replica_if_the_first_is_cut_off_or_fails_for_a_reason_of_its_own` in `crates/cluster/src/tests/failover/illness.rs`.

**Cost.** A query that fits on neither replica is tried twice. With several shards it may be withdrawn a second or two later, and a replica that alone has no memory for it resigns.
