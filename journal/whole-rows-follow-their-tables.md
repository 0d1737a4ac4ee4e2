# Whole rows follow their tables

**Problem.** After `ADD COLUMN`, `to_jsonb(t)` in a view lacked the column, as did `t IS NOT NULL` and such constraints. A definition is bound against its tables cut to the columns that they had,
which is right for names and for `*`, and wrong for a whole row.

**Options.**

| option | result |
| --- | --- |
| Refuse `ADD COLUMN` beneath any whole row | It would stop a PostgreSQL source at each migration, for the sake of one view of `to_jsonb(t)`. |
| Bind such a view against the whole table | `*` grows, and a new column can make a name ambiguous. |
| Always read the later columns, without names | Every view of a widened table gets another bound form, and the upgrade compares those with stored ones. |
| Read them without names, in a second pass, only if a whole row has missed them | Other views are bound exactly as before. |

**Choice.** The last, in `crates/sql/src/bind/later_columns.rs`. `ADD COLUMN`, and a source that adds a column by either of its two ways, replace the views that then read a new column.
It costs one binding of each view that names the table. A view that gains a column has its readers bound again anyway, so they follow too.

Records are compared as text, so rows of different widths are unequal where PostgreSQL gives an error. That sank the first attempt. A definition that has a widened row and passes any record to a function
other than a cast or a test for null is therefore refused. This also refuses some harmless ones, such as `DISTINCT t`.

**Left.** The whole row of `TUMBLE(t, ...)` keeps its columns, like that of a subquery. If it gained them, `ADD COLUMN` would change the sealed windows of a final view.
