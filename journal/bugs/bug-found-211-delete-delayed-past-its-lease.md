# A delete that was delayed past its lease was not guarded before an upgrade was finalized

**How it showed.** At cluster version 1, no tick was made for a second after a batch with a producer had been sent under a table lease. Another writer's row was
admitted first, and the batch was applied all the same. [found-160](bug-found-160-unguarded-delete-before-finalizing.md) had left this case.

**Cause.** Such a batch has a guard that names no table, since a sequencer of 0.1.0 cannot judge a guard and a receipt together.

**Fix.** A sequencer of this release checks such a guard against the batch's own table. An upgrade restarts the sequencers before the gateways, and a rollback after them,
so a new gateway meets no old sequencer. If nodes are upgraded by hand in another order, the lease is still the only protection.

**Test.** `a_batch_that_is_delayed_past_its_lease_is_guarded` in `crates/log/src/tests/table_leases.rs`.

**Cost.** None. No format has changed.

**Review.** Clusters of 0.1.0, with one shard and with two, were upgraded and not finalized. Eight producers deleted 1.5 from a table that held it only in other forms, and resent each batch at either gateway until it was acknowledged.
Meanwhile the stores, the sequencers or a gateway were paused 73 times, for 0.4 to 3.5 s. The 616 acknowledged batches removed exactly 616 rows.
No build without the fix was at hand, so it is not shown that this attack reaches the race. The test remains the better proof.
