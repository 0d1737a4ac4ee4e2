# A disk that was replaced under a running node went unnoticed

**Found by** a reading of the manual (a model).

**How it showed.** A witness went on voting, and `serve` went on acknowledging, into files that were no longer in their folders.

**Cause.** Both write through files that they opened at the start.

**Fix.** A witness compares its ledger's length with what it has written, once a second, and stops if they differ. Its next start catches up. `serve` compares its count of ticks before each tick, and stops as after [any lost history](bug-disks-04-two-histories-spliced.md).

**Test.** The last two tests of `testing/program/cluster/lost_history.rs`.

**What remains.** A machine that is rolled back with its memory agrees with itself. If that loses a tick, the readers' check notices.

**Cost.** `serve` reads one small cached file for each tick.
