# A sweep deleted backups in a folder below its own

**Found by** the tester who followed up the leads (a model).

**How it showed.** `serve --data NEW --restore NEW/tables` destroyed the backups within seconds.

**Cause.** The sweep took any file with a number in its name, at any depth, for its own.

**Fix.** It deletes only paths of the exact shape that a log writes.

**Test.** `a_sweep_spares_backups_wherever_they_are_put_in_the_logs_place` in `crates/log/src/tests/foreign_and_swept_blobs.rs`.
