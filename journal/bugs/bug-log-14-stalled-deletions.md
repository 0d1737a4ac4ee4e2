# One stalled disk held up compaction

**How it showed.** With one store's disk stalled, compaction fell ever further behind, and backups failed.

**Cause.** Each deletion waited for every store, for up to 30 s.

**Fix.** A deletion waits for all stores but one, and for the last only as long again, or 200 ms. That store's deletion goes
on in the background, and a later sweep finds whatever it misses.

**Test.** `a_deletion_does_not_wait_for_a_stalled_disk` in `testing/crates/quorum/quorum/stores.rs`.

**Cost.** None.
