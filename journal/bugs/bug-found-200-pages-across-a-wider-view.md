# Pages skipped or repeated rows after their view was replaced by a wider one

**How it showed.** A page ended among the copies of a row. The view was replaced by one with a further column, or a further term in its `ORDER BY`.
The remaining copies were on no page. In a descending order, the last row of the page was listed again.

**Cause.** The fix of found-181 took the row of a cursor to be null in the columns that had been added since. That holds for a table, but a view
that has been replaced may have any value there.

**Fix.** Only the cursor of a table is filled with nulls. That of a view counts off the rows that match the values that it has, as it did before.

**Test.** `pages_list_each_row_once_after_their_view_is_replaced_by_one_with_a_further_column` in `testing/program/api/lookups.rs`.

**Cost.** None.
