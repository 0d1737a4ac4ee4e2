# A checkpoint could outlive the kill of its worker in a test

**This was a flaw of a test.**

**How it showed.** `a_shard_that_loses_every_checkpoint_has_all_replicas_start_again_and_a_subscription_only_pauses` failed once at its last line, since no new build had begun. Every answer was right.

**Cause.** That test's workers run in its own process, where a kill does not end a save that is under way. The test then renamed the folder of checkpoints, and the save could make it again.
The shard had thus not lost every checkpoint, and rightly went on from that one.

**Fix.** The workers are revived with a new folder, which no earlier save can reach (`revive_without_checkpoints` in `crates/cluster/src/tests/failover.rs`).

**Test.** With every save delayed by 300 ms by hand, the old form failed in the same way in 9 runs of 15, and the new form in none.
`a_shard_that_has_lost_its_state_asks_for_a_new_build_if_the_other_shards_second_worker_only_waits` had the same flaw, and has the same fix. With that delay, 3 of its 12 runs had not ended after 45 s, and now all of 24 pass.

**Cost.** None.
