# While a shard is down input is refused, and after ten minutes subscribers start again

**This bug is open.**

**Found by** a reading of the manual (a model).

**How it showed.** Producers get 429 or 503, and in the end subscribers get `history_gone`.

**Cause.** The other shards' views need that shard's messages, so their queues would grow without bound. So would the log.

**Test.** Those of [history-08](bug-history-08-only-shard-returns-empty.md) and [history-09](bug-history-09-sequencer-forgets-absent-workers.md), by which the ten minutes now hold.

**What remains.** Both limits stay. Nothing else was tried.
