# A file that was fetched again was loaded twice after a column was renamed

**Found by** the tester of the fixes (a model).

**How it showed.** With `--ignore-extra-columns --skip-copies`, its rows were stored again.

**Cause.** Its values now read differently, and its record had one hash of both its bytes and its time.

**Fix.** The record keeps those apart. The same bytes at the same place are never a new file.

**Test.** `an_untouched_file_stays_loaded_when_its_column_is_renamed` in `testing/program/api/reloads.rs`.
