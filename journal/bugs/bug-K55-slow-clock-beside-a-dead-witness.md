# With one witness down, another's clock held commit time back

**This bug is fixed in part.**

**Found by** a reading of the manual (a model).

**How it showed.** See [found-351](bug-found-351-dead-witness-and-a-stopped-clock.md).

**Cause.** Of two wall clocks that disagree, only the earlier is safe to follow.

**Fix.** A witness's monotonic clock shows that its wall clock has stopped or stepped back, so it [goes on keeping time](../witnesses-keep-time.md). After a restart it goes by its record, if the other witness keeps the same time.

**Test.** `crates/quorum/src/ticks/kept_time.rs`, and `testing/simulation/src/mishaps.rs`.

**What remains.** Commit time still lags if that witness's machine boots meanwhile with its slow clock, or if its monotonic clock is slow too. The argument of found-351 holds for those.
