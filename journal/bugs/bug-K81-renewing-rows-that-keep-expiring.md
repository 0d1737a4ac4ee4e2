# A statement that renewed rows that keep expiring always failed

**Found by** the review of the known issues (a model).

**How it showed.** `UPDATE t SET at = now()` got `40001` after five attempts.

**Cause.** Each attempt had a deadline that passed before its commit.

**Fix.** It runs again as of a chosen stamp, by [the rule that replaced the guess](../transactions-beside-expiry.md). A read-only `REPEATABLE READ` transaction that would miss expired rows [now fails](../repeatable-reads-beside-time.md). The entry's two other limits remain, and were not attempted: an `UPDATE` of a large busy table delays its stream, and a second scan of a changing table under `REPEATABLE READ` gets `40001`. Both follow from tables that keep no history.

**Test.** `statements_commit_and_are_true_at_their_stamps` in `testing/program/api/steady_expiry.rs`.

A later `REPEATABLE READ` of a plain view with `EMIT FINAL`, or of an archive's view, always failed, since those go by the time of each read. It is now run a second time with the snapshot's time for the clock, and checked as any other read is. `a_repeatable_read_shows_the_windows_that_were_final_at_its_snapshot_until_their_rows_expire` in `testing/engine/tests/writes/whole_windows.rs` shows it.
