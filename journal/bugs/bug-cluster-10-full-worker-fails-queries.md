# One worker's full disk failed queries

**How it showed.** A query with a large answer got status 413 while one worker's disk was full, although the other replica could have answered it.

**Cause.** The gateway passed on the first replica's error, whatever its cause. With several shards, any replica that lacked disk for a query also withdrew it from the log.

**Fix.** A query that fails for want of disk is sent to the other replica, and its error is returned only if that fails too (`crates/cluster/src/mirror.rs`).
A replica that lacks disk no longer withdraws a query that was sent to another.

**Test.** `a_query_goes_to_the_other_replica_if_the_first_is_cut_off_or_fails_for_a_reason_of_its_own`
in `crates/cluster/src/tests/failover/illness.rs`.

**Cost.** A query that fits on neither disk is tried twice.
