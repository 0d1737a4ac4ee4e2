# Ad-hoc queries went to a replica that could not finish them

**How it showed.** While one worker was cut off from the other shard or from the sequencers, up to half of all ad-hoc queries hung or failed, although its peer was healthy.

**Cause.** A gateway chose the replica that had read furthest, and asked the other only if that one fell silent or was lost.

**Fix.** Each feed message says whether its replica has lost touch with the log or with another shard. A gateway prefers a replica that has caught up and is in touch.
It also asks the other as soon as only that one is, or if the first fails as `overloaded` (`crates/cluster/src/mirror.rs`).

**Test.** `a_query_goes_to_the_other_replica_if_the_first_is_cut_off_or_fails_for_a_reason_of_its_own`
in `crates/cluster/src/tests/failover/illness.rs`.

**Cost.** A query may run on both replicas if the first falls behind meanwhile. The responses `FeedMessage` and `Saved` have the new field `is_cut_off`.
