# A scan on a full disk kept every page that it read

**Who found it.** The seeded test of a filling disk, and a tester of the fixes (a model).

**How it showed.** After a reload the server was killed while its views were backfilled.

**Cause.** Eviction gave up after three pages that could not be written, and those were always the coldest.

**Fix.** While the disk refuses writes, pages that it already has go first.

**Test.** `a_scan_on_a_full_disk_does_not_keep_the_pages_that_it_reads`, which keeps 17 MB without the fix, and `testing/known_issues/filling_disk.py`.
