# A period's end failed a row without a match

**Found by** the review of the known issues (a model).

**How it showed.** A join on periods failed if a start plus an interval left the calendar, even for a row that another term excludes.

**Cause.** The bounds of the band join are computed for every row.

**Fix.** Such a bound leaves its end open, and the condition itself still tests each pair.

**Test.** `a_row_that_nothing_asks_for_does_not_fail` in `testing/engine/tests/writes/excluded_rows.rs`.
