# A shard that was down for over a minute, and lost its checkpoints, ended every subscription

**How it showed.** On a machine with a slow CPU and very slow syncs, `a_shard_that_loses_every_checkpoint_has_all_replicas_start_again_and_a_subscription_only_pauses` got `history_gone`.
The view's history began 25.5 s after the subscription's position. The test's clock runs five times as fast as the real one, so its minute of history lasts 14 s.

**Cause.** There were two, and the message does not tell which of them that run met. The new test gave the same error by the first, with a gap of 29.5 s.
Slow syncs favour the second, since they slow the log's running time and not the history's.

1. A new build began from the snapshot that was a minute old *when the shard came back*. The views had stopped when it was lost. After an outage of over a minute, they
   came back with a history that began later than the gateways' ended.
2. The test did not read its subscription while it waited for checkpoints, for its writes, or for the replicas to catch up. No history is promised to such a subscriber.

**Fix.** Every view was complete at the replicas' last checkpoints, and the log is kept for those, for ten minutes even if they are dead. So a serving pool now starts
from a snapshot that none of those pins precedes (`Manifest::base_before_pins`). The log keeps one snapshot more before a pin, so that the choice is never the oldest, which
could be deleted before the new pin is heard. The test's auditor reads during every wait, and checks each time that it has read, as before.

| option | why not |
| --- | --- |
| Send a connected subscriber the difference across the gap. | A final window that came and went within the gap would be lost without a word. |
| Ask the next shard where its views stopped. | It may not depend on the lost shard, or be lost too. |
| Honour pins of any age. | A stuck replica or a backup could add two hours of replay to the outage. |

**Test.** `a_subscription_outlasts_a_shard_that_is_down_for_over_a_minute_and_returns_without_checkpoints` in `crates/cluster/src/tests/failover.rs`, and
`a_new_build_starts_before_a_checkpoint_of_the_last_ten_minutes` in `crates/log/src/tests/compaction.rs`.

**Cost.** The replay covers the outage too, whose ticks are nearly empty, since input is refused meanwhile. A pinned log is 10 s longer. After an outage of over ten minutes, subscribers must still start again.
