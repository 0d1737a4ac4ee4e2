# With one shard, a subscriber did not outlast the loss of both workers

**Found by** the tester of recorded histories (a model).

**How it showed.** It got `history_gone` after 80 s.

**Cause.** Only a pool of several shards started from before its last checkpoints.

**Fix.** A lone shard does so too, unless its other replica is up to date. A pin that is older than eleven minutes no longer makes either kind fall back to the usual base. It takes the oldest base within that time.

**Test.** `a_subscription_outlasts_the_only_shard_when_that_returns_late_and_without_checkpoints` in `crates/cluster/src/tests/failover.rs`. Real clusters of one and two shards kept their subscriber through 595 s without workers, with both sequencers restarted.

**Cost.** Beside an older pin, a new build replays up to eleven minutes of the log in place of one.
