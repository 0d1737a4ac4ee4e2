# Two wrong clocks among the witnesses expired rows for good

**This bug is fixed in part.**

**Found by** a reading of the manual (a model).

**How it showed.** Commit time followed the median, and never went back.

**Cause.** A witness voted for whatever its wall clock said.

**Fix.** [Each keeps time](../witnesses-keep-time.md) by its monotonic clock, and follows a step only once all have made it. That lasts across restarts, until the machine boots. It then gives its clock [20 s to be set](../a-clock-that-jumps.md#after-a-reboot).

**Test.** `crates/quorum/src/ticks/kept_time.rs`, and `testing/simulation/src/mishaps.rs`.

**What remains.** Two clocks that are ahead are followed if both machines boot with them at about the same time, if the third witness has been down for a minute, or if their uptime leaps too. The first reads exactly as a long outage with one slow clock does, which the contract says that a cluster survives.
