# Witnesses whose clocks were ahead before a reboot do not wait for them to be set (open)

**Found by** the tester of the fixes (a model).

**How it showed.** Two such witnesses started at once, and rows expired.

**Cause.** Read and not proved: the clock is compared with the time at which the ledger was modified, which the same clock wrote.

**Fix.** None has been tried. The time of the last tick would serve.

**Test.** None of its own.
