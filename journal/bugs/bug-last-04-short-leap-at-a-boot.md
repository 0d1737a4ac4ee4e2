# A leap of under ten minutes at a boot was believed at once

**Found by** the tester of the fixes (a model).

**How it showed.** A leap of nine minutes expired rows early, with no wait and no copy.

**Cause.** Both began at ten minutes.

**Fix.** `serve` and the witnesses wait for any leap of over 5 s. A clock that is still wrong after the wait is [K1](bug-K1-start-with-a-wrong-clock.md).

The copy still begins at ten minutes. The rows that a shorter leap expires are truly due within ten minutes, so a copy that is served any later lacks them too.

**Test.** `a_leap_after_a_boot_is_believed_only_once_the_clock_has_had_time_to_be_set` in `crates/log/src/local/boot_record.rs`, which fails without the fix. A real server whose clock was set 10 s after a boot lost its row before the fix and keeps it now.

**Cost.** Nearly every reboot takes over 5 s, so a witness, or `serve` with a retention, now starts 20 s later after a short one too.
