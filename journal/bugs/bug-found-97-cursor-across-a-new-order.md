# A cursor was read in an order that it did not come from

**How it showed.** A view was replaced by one with the opposite `ORDER BY` between two pages. The second page repeated rows of the first, and left others out.
So did a swap of names, a change of a column's type or position, a new primary key, and another `order` in the request.

**Cause.** A plain cursor held values, but nothing that said which columns they were of, or how those were sorted. The key of an encrypted one
went by the name and the text of the view, and so missed a table that was made again, and a new `ORDER BY` in a view beneath.

**Fix.** A plain cursor ends in a hash of the table's or view's origin, and of the column, type and direction of each term for which it has a value.
A cursor with another hash gets 410. The key of an encrypted cursor now also comes from the origin, the columns and the queries of the views beneath.
A replacement that keeps the order, a new column and a new name keep a plain cursor's place.

**Test.** `a_cursor_is_gone_once_its_values_belong_to_another_order` in `testing/program/api/lookups.rs`.

**Cost.** A plain cursor is 11 characters longer, and gets 410 after `TRUNCATE`. One that release 0.1.0 gave has no hash, and is accepted as that release would accept it.
