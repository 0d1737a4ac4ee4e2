# A start with the clock far ahead expired rows for good

**How it showed.** The manual admitted that rows which `serve` expired by a wrong clock at its start could be recovered only
from a backup.

**Cause.** One clock cannot tell a long outage from its own error, and the contract requires the server to resume by itself,
with expired rows gone.

**Fix.** If a start finds the log over ten minutes old, and a table has a retention, it first keeps the log in
`before-outage/TIME/`. That is a whole data folder, of hard links, which can be served once the clock is set. It is deleted
after a week, or when the disk is nearly full. Holding expiry back instead would have made every real outage need an
operator, or stamps that trail the clock for days.

**Test.** `rows_that_a_start_with_the_clock_ahead_expires_are_kept_in_a_copy_for_a_week` in `crates/log/src/tests/local.rs`.

**Cost.** Disk: each such start keeps up to one more copy of the data for a week. Batches from after the wrong start are not
in the copy.
