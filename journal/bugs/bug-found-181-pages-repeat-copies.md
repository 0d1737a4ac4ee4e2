# Pages repeated the copies of a row after their table gained a column

**How it showed.** A page ended among the copies of a row, in a table without a key. The table gained a column, and then a row that differed
from those copies only in that column. Later pages listed copies that had been listed already.

**Cause.** The cursor held the row's values and the number of copies to skip. It had no value for the new column, so the new row matched it
too, and was skipped in place of a copy. [found-95](bug-found-95-pages-across-a-new-column.md) had mended only the order of the cursor's terms.

**Fix.** A cursor that counts the copies of one row takes that row to be null in the columns that have been added since.

**Test.** `pages_count_only_the_copies_of_a_row_when_others_differ_from_it_in_a_new_column` in `testing/program/api/lookups.rs`.

**Cost.** None.
