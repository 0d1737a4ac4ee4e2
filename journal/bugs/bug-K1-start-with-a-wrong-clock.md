# A wrong clock expires rows for good (K1, K2 and K3)

**This bug is fixed in part.**

**Found by** a reading of the manual (a model).

**How it showed.** `serve` believed a clock that was a day ahead at its start, and every row with a retention expired.

**Cause.** It compared the clock with the uptime only while it ran.

**Fix.** The comparison now lasts for as long as the machine stays up, and covers any leap of over 5 s. After a reboot, a leap [waits 20 s](../a-clock-that-jumps.md#after-a-reboot) for the clock to be set. [The decision](../a-clock-that-jumps.md#a-second-witness-at-a-start) has the other options.

**Test.** `a_restart_follows_no_leap_that_the_uptime_denies_unless_the_operator_accepts_it` in `crates/log/src/tests/local.rs`, and the test in `crates/log/src/local/boot_record.rs`.

**What no fix can reach.** In each remaining case the engine gets exactly the readings that it would get in a sound run, in which it must go on by itself.

- K1 after a reboot: a clock that stays a day ahead reads as a day without power does. The copy in `before-outage` remains the remedy.
- [K2](bug-K2-clock-that-gains.md): if all of a machine's clocks run fast or leap together, they read as they do when time passes, or when the process is paused.
- K3: two witnesses that are ahead and one that is right read as two that are right and one that is behind, which promise 6 says that a cluster survives.

Nor can the rows be brought back afterwards. The tick has been declared, commit time never falls, and a table at that time lacks them.
