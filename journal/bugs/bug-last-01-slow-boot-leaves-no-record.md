# After a boot with a slow clock, a restart believed a leap

**Found by** the tester of the fixes (a model).

**How it showed.** A day's leap that the running server had refused emptied the table at its next start.

**Cause.** The latest change for K2 recorded no time of boot while the clock awaited a correction.

**Fix.** That part is undone. A restart may therefore refuse a late correction, until `DATA/clock` is removed.

**Test.** `a_clock_that_starts_behind_the_log_still_knows_when_the_machine_booted`.
