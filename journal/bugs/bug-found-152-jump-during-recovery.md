# A jump of the clock during recovery expired every row

**How it showed.** The clock of a `serve` that had just been restarted was a day ahead for a fifth of a second. Commit time followed, every row expired, and no
copy of the log was kept. This broke the fix of [commit-08](bug-commit-08-start-behind.md).

**Cause.** The clock was read once to decide on a copy, and the reading that commit time starts from was taken only after the log had been recovered. It was trusted
whatever the first had said.

**Fix.** The steady clock takes its trusted reading when it is made, and the same clock decides on the copy. Any later step is judged by the uptime.

**Test.** `a_jump_while_the_log_is_being_recovered_is_not_followed` in `crates/log/src/clock.rs`.

**Cost.** A true correction during recovery is now treated like one just after it, and may need a restart.
