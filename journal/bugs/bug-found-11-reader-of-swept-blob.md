# A reader of a swept blob retried for ever

**How it showed.** By reading the code: while one store is dead and another has not caught up, a lagging reader never learns
that its blob is gone.

**Cause.** A blob counts as absent only on two denials, and the log's start was checked only then.

**Fix.** A reader that cannot get a blob checks the log's start every second, and fails with `HistoryGone` once that has
passed its tick.

**Test.** `a_reader_learns_that_a_blob_was_swept_although_no_store_can_deny_having_it` in
`crates/log/src/tests/foreign_and_swept_blobs.rs`.

**Cost.** None.
