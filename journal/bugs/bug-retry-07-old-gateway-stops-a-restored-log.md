# A gateway that outlived a restore stopped the restored cluster

**Found by** the tester of the fixes (a model).

**How it showed.** A gateway was paused while the other nodes were restored onto new disks. When it went on, all three witnesses stopped with `lost-history`.

**Cause.** The fix of [disks-04](bug-disks-04-two-histories-spliced.md) had a reader report a lost tick without saying of which log.

**Fix.** The report names the log of the lost tick, and a witness of another log ignores it.

**Test.** `a_gateway_that_outlives_its_log_does_not_stop_the_next_one` in `testing/program/cluster/lost_history.rs`.
