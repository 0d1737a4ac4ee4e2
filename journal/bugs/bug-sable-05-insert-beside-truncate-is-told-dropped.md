# An `INSERT` beside a `TRUNCATE` is told that its table was dropped (open)

**Found by** the tester of the fixes (a model).

**How it showed.** `INSERT ... SELECT` got `42P01` in 36 tries of 346, where 3de72194 gave only `40001` or success. Nothing was lost.

**Cause.** Not traced. The log's error for the table's former id reaches the client. It came between 3de72194 and 96c93531, probably with the fix of ledger-11, which stays because that bug lost rows.

**Fix.** None was tried.

**Test.** `testing/known_issues/found/sable-05-insert-beside-truncate-is-told-dropped.py`, which is expected to fail and runs on request.
