# A backup beneath the folder `backups` stopped every sweep

**Found by** the tester of the fixes (a model).

**How it showed.** After a backup was moved to `backups/week-1` in the data folder, no file was deleted again.

**Cause.** The fix of [operator-02](bug-operator-02-sweep-takes-the-backups.md) read every file beneath `backups` as a record, and a sweep gave up at one that was not.

**Fix.** Only the files directly in that folder are records.

**Test.** `a_backup_that_is_put_beneath_the_folder_of_records_stops_no_sweep` in `crates/log/src/tests/foreign_and_swept_blobs.rs`.
