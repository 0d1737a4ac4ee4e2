# While a shard is down input is refused, and after ten minutes subscribers start again

**This bug is open.**

**Found by** a reading of the manual (a model).

**How it showed.** Producers get 429 or 503, and in the end subscribers get `history_gone`.

**Cause.** The other shards' views need that shard's messages, so their queues would grow without bound. So would the log.

**Test.** Those of [history-08](bug-history-08-only-shard-returns-empty.md) and [history-09](bug-history-09-sequencer-forgets-absent-workers.md), by which the ten minutes now hold.

**What remains.** Both take the loss of both replicas of a shard, and `entry-76` shows the first. Input could be taken only if the other shards stopped too, and their views with them. Any limit on the wait is a limit on the log, which must not fill the stores' disks for workers that never return. To send a subscriber the difference instead [would lose final windows without a word](bug-found-950-long-outage-of-a-shard-ends-subscriptions.md).
