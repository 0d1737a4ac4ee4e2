# A gateway that woke from a suspension gave a staler answer than was allowed

**How it showed.** A read with `max_staleness=1s` lacked a row that had been acknowledged 9 s before.

**Cause.** The age of a head of the log was measured by the monotonic clock, which stands still while a machine is suspended.

**Fix.** The age is measured by the clock that counts suspensions. All heads are forgotten if the wall clock says that they are too old, which covers a paused virtual machine.

**Test.** `a_head_is_too_old_if_either_clock_says_so` in `crates/gateway/src/recent_heads.rs`.

**Cost.** After a forward step of the wall clock, one stale read waits for the head of the log.
