# A trial restore deleted the live cluster's files

**How it showed.** A second cluster with the same name and bucket was restored from a backup. It swept the first one's files
as garbage.

**Cause.** Nothing checked that the place of a new log's blobs was unused.

**Fix.** Neither a restore nor a sequencer begins a log while its blob store holds a segment, or a manifest that was written
under a compaction lease. An interrupted restore leaves neither, so it can still be repeated.

**Test.** `no_log_begins_among_the_blobs_of_another` in `crates/log/src/tests/foreign_and_swept_blobs.rs`.

**Cost.** A log's first start lists two folders.
