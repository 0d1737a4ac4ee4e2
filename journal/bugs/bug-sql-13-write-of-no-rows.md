# Under `REPEATABLE READ`, a write of no rows read past the snapshot

**How it showed.** A transaction was told that a balance was 100 and that no balance was 50 or more, and committed.

**Cause.** A commit was not checked if the transaction had changed nothing, and a write took no snapshot.

**Fix.** The check is skipped only if no write has run, and a write that reads takes the snapshot.

**Test.** `a_write_of_no_rows_is_checked_against_the_snapshot` in `testing/engine/tests/writes/isolation.rs`.

**Cost.** None.
