# Pages repeated or lost rows when their table gained a column

**How it showed.** A table was read in pages, in an order by `jsonb`, or by a `numeric` and then another column. After an `ADD COLUMN`
between two pages, a row was on two pages or on none, or the cursor got 400. Release 0.1.0 kept its place.

**Cause.** The fix of [sql-15](bug-sql-15-pages-skip-equal-values.md) gave such a term a sort key, and moved the column itself to the
end of the order. A new column came before it, so the cursor's last value was compared with the wrong column.

**Fix.** After the terms that were asked for, ties are broken in the stored order, in which a new column is always the last.

**Test.** `pages_keep_their_place_when_the_table_gains_a_column` in `testing/program/api/lookups.rs`.

**Cost.** None.
