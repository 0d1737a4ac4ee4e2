# A bucket that was missing for seconds ended the workers

**Found by** the tester who followed up leads (a model).

**How it showed.** They exited, and advised restoring a backup, although nothing was lost.

**Cause.** Any 404 was taken for a missing file.

**Fix.** A blob counts as missing or damaged only if a listing and a second read bear that out. The error's code is not used, since some servers give `NoSuchKey` for a missing bucket, and a proxy may answer 200.

**Test.** `a_blob_is_missing_or_damaged_only_if_the_listing_bears_that_out` in `crates/quorum/src/blobs/bucket.rs`.
