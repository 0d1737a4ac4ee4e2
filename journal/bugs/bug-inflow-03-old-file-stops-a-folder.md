# A file that 0.3.0 had loaded stopped the load of its folder

**Found by** the tester of the fixes (a model).

**How it showed.** A column had been renamed since. After the upgrade, `load` failed at that file every time.

**Cause.** The file was decoded to give it a record, and its header no longer suited the table.

**Fix.** A file that cannot be decoded is passed over if 0.3.0 marked it as loaded.

**Test.** `an_earlier_releases_mark_stands_for_just_the_file_that_it_loaded` in `testing/program/api/files.rs`.
