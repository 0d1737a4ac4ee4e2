# Rows of a damaged gzip file were loaded

**Found by** the tester who followed up leads (a model).

**How it showed.** A flipped bit gave 60,000 rows, some wrong, before the checksum was seen.

**Cause.** Batches were sent as they were inflated.

**Fix.** A file is read to its end before any of it is sent.

**Test.** `nothing_of_a_damaged_or_garbled_file_is_loaded` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
