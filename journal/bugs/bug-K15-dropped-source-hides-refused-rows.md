# A table that lacked refused rows passed for whole without its source

**Found by** the review of the known issues (a model).

**How it showed.** Its reads failed until the source was dropped or the table left the publication, and then answered without those rows.

**Cause.** Both removed the table's guard.

**Fix.** The source stops if a table leaves while it lacks rows. `DROP SOURCE` is refused unless the table goes too, or `on_refused = 'set_aside'` is set first, which needs no connection. Keeping the guard instead would have locked up the only copy of a database that is gone.

**Test.** `testing/program/cluster/postgres/refused.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
