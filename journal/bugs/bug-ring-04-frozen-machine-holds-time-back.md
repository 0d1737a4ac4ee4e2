# A frozen machine handed its time to two witnesses that had rebooted

**Found by** the tester of the fixes (a model).

**How it showed.** Commit time stayed behind two right clocks.

**Cause.** The fix of K3 had a new witness take its one peer's kept time, if that was earlier.

**Fix.** Two new witnesses whose clocks agree outvote it. They cannot tell this from K3, and only this case is promised.

**Test.** `a_machine_that_was_frozen_does_not_hand_its_time_to_two_that_have_booted` in `crates/quorum/src/ticks/kept_time.rs`.
