# A new file passed for one that 0.3.0 had loaded

**Found by** the tester of the fixes (a model).

**How it showed.** It had the same path and time, as files from some archives do, and was skipped.

**Cause.** The mark of 0.3.0 was believed without the hash that goes with it.

**Fix.** The file's first batch must have that hash.

**Test.** `an_earlier_releases_mark_stands_for_just_the_file_that_it_loaded` in `testing/program/api/files.rs`.
