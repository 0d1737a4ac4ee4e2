# A sink into a table missed a row after a short absence

**How it showed.** A sink was paused, a row arrived with 3 s left to live, and a purge of other rows ended the view's history. The row never reached the table. Nor did one that was in a view of `now()` for 2 s.

**Cause.** To save work, the sink did not read the log after an absence of under a tenth of the retention and under a minute, or under 10 s for a view of `now()`.

**Fix.** Those guesses are gone. The work is skipped only if the table's `lateness` shows that no row can have come and expired. Without one, each purge or replacement has one gateway read the table.
A new sink starts from the view as of its creation, so that it need not.

**Test.** `a_short_absence_misses_no_row_that_arrived_nearly_expired`, in `testing/program/api/table_sinks.rs`.
