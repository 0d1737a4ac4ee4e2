# An export that overlapped an older one repeated rows

**Who found it.** The compiler of the list of known faults (a model).

**How it showed.** Tuesday's file began with Monday's last ten rows.

**Cause.** The record had only Monday's first rows and a sample.

**Fix.** It also has the pair of rows at each end, which counts if the sample shows no repeated rows. A piece from the middle, or one shared row, still passes: to find any piece the record would need every row, and a table without a key may rightly get one row twice. `testing/known_issues/limits/entry-18-overlapping-file-repeats-rows.py` shows that.

**Attempt.** A build read the whole table before each new file, and refused a file that shared any row with it. That finds every piece, but it refused a sound file in the suite, and each load costs a scan of the table. The same two files are an overlap for one user and a second scan of ten parcels for another.

**Test.** `an_export_that_overlaps_either_end_of_an_older_one_is_refused` in `testing/program/api/reloads.rs`. It [was seen to fail](../tests-seen-to-fail.md) on release 0.3.0.
