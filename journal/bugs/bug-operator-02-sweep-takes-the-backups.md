# A cluster that was restored into its backups' prefix deleted them

**Found by** the tester of the operator's tools (a model).

**How it showed.** Neither backup could be restored a few seconds after the start.

**Cause.** A backup's files have the same names as a log's, and the check at a log's beginning did not look for backups.

**Fix.** No log begins in a place that holds a backup's record. Backups may also be copied in later, so the sweep keeps whatever such a record names.

**Test.** `no_log_begins_in_a_place_that_holds_backups` and the test after it, in `crates/log/src/tests/foreign_and_swept_blobs.rs`.

**Cost.** A sweep makes three more listings, of a folder that is usually absent.
