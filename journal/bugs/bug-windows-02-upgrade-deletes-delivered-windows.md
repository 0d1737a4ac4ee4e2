# The upgrade deleted final windows that a sink had kept

**Found by** the tester of the fixes (a model).

**How it showed.** Under 0.3.0 a table was truncated, and its delivered windows stayed in PostgreSQL. The first start after the upgrade deleted them.

**Cause.** The fix of connect-11 guessed that a sink which had reported no coverage covered all time.

**Fix.** The guess is gone. Such a sink covers the windows from its view's oldest on, as it did in 0.3.0.

**Test.** `a_sink_that_knows_nothing_of_its_tables_windows_keeps_them_and_goes_on` in `testing/program/cluster/windows/absences.rs`. It reaches that state through a view that gains `EMIT FINAL`. The tester's script, which runs 0.3.0, failed before the fix and passes with it.
