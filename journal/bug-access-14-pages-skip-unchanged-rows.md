# Pages skipped or repeated rows that had not changed

**How it showed.** A view was ordered by a column that it did not select, or by values of over 2 KiB. If a row of an earlier page
was deleted or added, an unchanged row was on no page or on two.

**Cause.** A cursor holds neither hidden nor long values. It counts off the rows that tie in the values that it does hold, and the
count was trusted whatever had become of those rows.

**Fix.** A cursor says whether all the rows at its position have been listed, and the next page then begins after them. Otherwise
it has a checksum of the rows that it counts off. If that no longer fits, a view is read at the time of the page before. If that
time is gone, or the read is of a table, the answer is 410.

**Test.** `pages_list_an_unchanged_row_once_although_a_cursor_cannot_hold_its_sort_column` in `testing/program/api/lookups.rs`.

**Cost.** Paging through a changing view in such an order may have to end within a minute, and reads the view twice for a page.
A cursor has one more field, which release 0.1.0 ignores.
