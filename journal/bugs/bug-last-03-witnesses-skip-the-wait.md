# Witnesses whose clocks were ahead before a reboot did not wait for them to be set

**Found by** the tester of the fixes (a model).

**How it showed.** Two such witnesses started at once, and rows expired.

**Cause.** The clock was compared with the time at which the ledger was modified, which the same clock wrote.

**Fix.** It is compared with the time of the ledger's last tick, as `serve` does.

**Test.** `a_witness_measures_a_leap_from_its_last_tick_whatever_time_its_files_have` in `testing/program/cluster/clocks.rs`, which fails if the file's time is used. It checks that time, and not the wait. A real cluster, two of whose clocks were set 15 s after a boot, lost its row before the fix and keeps it now.
