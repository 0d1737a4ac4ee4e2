# A restore took a backup from a wrong clock for the latest

**Found by** the tester of the operator's tools (a model).

**How it showed.** After the manual's recovery from a clock that was 30 days ahead, `--restore PLACE` passed over every later, sound backup.

**Cause.** The latest backup was taken to be the one with the greatest time.

**Fix.** If some of a place's backups are over ten minutes in the future and others are not, a restore without `@TIME` is refused, and lists them.

**Test.** `a_backup_from_the_future_is_not_taken_for_the_latest` in `crates/log/src/tests/backups.rs`.
