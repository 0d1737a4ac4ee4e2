# A running server expired rows after a leap of its clocks, and kept no copy

**How it showed.** A `serve` was stopped for ten minutes and then continued, which is what it sees when a machine resumes or the source of its clocks jumps. Its rows
expired, and `before-outage` stayed empty. This is a sibling of [found-10](bug-found-10-start-with-clock-ahead.md).

**Cause.** A leap on which the wall clock and the uptime agree is followed, but only a start decided on a copy.

**Fix.** The server's clock gives no time for a tick that is over ten minutes after the last, until the log has been copied as it is at a start.

**Test.** `rows_that_a_leap_of_a_running_servers_clock_expires_are_kept_in_a_copy` in `crates/log/src/tests/local.rs`.

**Cost.** If a table has a retention, input waits for the copy after each such leap, and a laptop keeps a copy for each time that it has slept in the last week.
A lone server still cannot notice that all its clocks run too fast, or jump by less than ten minutes at a time.

**Review.** Three producers wrote while all of a server's clocks leapt by two hours, nine times. The server was running, or paused, or was killed 20 to 300 ms after the leap, and once the wall clock leapt 3 s before the uptime. Each leap left a copy. Each copy was served, and had every row that had been acknowledged since the leap before, exactly once.
