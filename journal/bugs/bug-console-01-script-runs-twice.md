# The console ran an `UPDATE` twice

**Found by** the tester of the console (a model).

**How it showed.** A connection was reset, and the balance fell twice.

**Cause.** The browser sent the request again, and the engine ran it again.

**Fix.** Each run has an identity. Before its first commit it uses up a producer's sequence in the log, so that any gateway refuses a second. Doing so at the start would have made every query depend on the log's taking input.

At first any script without rows could run although the log was too full or too busy for that record, so a swap of two names could be undone by its own repetition. Now only one that [just removes or stops things](../a-request-is-one-transaction.md) can.

**Test.** `testing/known_issues/once_on_full_disk.py`, and `a_script_with_an_identity_commits_once_although_its_gateway_forgets_it` in `testing/program/api/restart.rs`.
