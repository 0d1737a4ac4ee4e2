# One gateway's cut makes a purge rebuild every view

**Who found it.** The tester who followed up leads (a model).

**How it showed.** A plain `PURGE` at a gateway that could not reach the workers restarted all of them.

**Cause.** The gateway took its own failure to hear a replica for the death of all.

**Fix.** Ticks say how many shards are at work, and only their word makes a purge a rebuild. If another gateway is ready, the statement gets 503.

**Test.** `a_purge_at_a_gateway_that_alone_hears_no_replica_rebuilds_nothing` in `testing/program/api/shadow_views.rs`.
