# Timely rows can be refused

**This bug is open, and no fix is possible.**

**Found by** a reading of the manual (a model).

**How it showed.** After a `lateness` was made longer, rows within it were refused. New producers get 413 beyond a limit.

**Cause.** Subscribers have been told that those times are sealed, and sinks have sent their windows as final. Taking the rows would make those answers wrong. A producer must be remembered for a week, within `--memory`, so at some number either a new one is refused or an old one's resend counts twice. Receipts on disk would only raise that number.

**Test.** `entry-78`, which is expected to fail.
