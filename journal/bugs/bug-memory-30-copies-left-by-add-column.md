# Each `ADD COLUMN` left a copy of the table that nothing read

**How it showed.** Under `--memory 256MiB`, a table of a million rows with one view gained 50 columns, one at a time, and the process took 410 MiB.

**Cause.** Each version of a table was fed from the next, so a view of the first kept all of them running.

**Fix.** Every old version is fed from the newest, as it already was after a restart, and those in between are dropped with the alteration. A relay
reads its old source up to the alteration's tick and the new one after it, and keeps the old source running until that has sent its last change.

**Test.** `versions_that_no_view_reads_are_freed` in `testing/engine/tests/writes/columns.rs`. The random test beside it covers the change of source.

**Cost.** None. A version that a view reads is still a copy.
