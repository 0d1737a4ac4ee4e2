# A definition keeps its meaning

**Problem.** Workers run a definition's bound form. `VERIFY`, a replacement beneath it, a new enum label and an upgrade bind its text again, against a catalog that has moved.
A view recorded its relations' names, its tables' widths and renamed columns, and nothing else. A rule recorded nothing.

**How we knew.** Thirteen reproductions by six testers (models): review-05 to 07, follow-24 and 27 to 29, user-02 and 17, public-04, 05 and 13, and clients-17.

**Options.** They were weighed by reading, and only the last was built.

| option | what it costs |
| --- | --- |
| Never bind again, and substitute in the bound form. | A plain view is inlined and decorrelated, so its place cannot be found. Fixes of the binder would not reach stored views. |
| Rewrite the text at each change, as PostgreSQL's deparser shows it. | It needs a faithful printer of every construct. The parser's own print has lost quotes before. |
| Refuse every change that alters a reader's bound form. | An appended column changes the form of most readers, and none of their answers. |
| **Record all that the binder took from the catalog.** | A few more fields, and an inference of them at the upgrade. |

**Choice.** The last.

| what is recorded | where | for definitions of earlier releases |
| --- | --- | --- |
| The columns of each view that is read, in order, with their first and present names | `NameResolution::view_columns` | The present columns, which are those that the stored form was bound to. |
| Each enum that is named | `NameResolution::types`, `RuleNames::types` | The types in the stored form, as before. |
| When a final view's tables had its lateness | `NameResolution::lateness_as_of` | The latest former lateness that gives the stored form's constants. |
| A constraint's table name, width and renamed columns | `RuleNames` | A search that the stored form leads. |

Two things follow the catalog instead, because they do in PostgreSQL: an enum's labels, and the keys in the JSON of a table's or a view's whole row. The statement that changes either binds again what depends on it.
A whole row does not gain a table's new column, as it does in PostgreSQL, since a new column is promised to disturb no view.

**A view that loses a column.** PostgreSQL refuses that, and we allow it if no reader's answer depends on the column. The reader goes on seeing it, as a null, so that no outer query's column takes its name
and no list of aliases shifts. To tell whether the answer depends on it, the text is bound once with the lost columns read from a made-up table, and `read_columns` says which of those count.

**What was dropped on the way.**

- Comparing `meaning_of` with and without the lost column would refuse too much, since it takes every column beneath a window function or a union to be read.
- A `SELECT *` reader used to lose the column with its view. It is now an obstacle, since a reader that keeps its columns needs no recovery of its list of names, and its own readers, sinks and subscribers stay valid.
- `current_user` could be computed for each writer. But a materialized view has no reader, and a source no role, so it would still be refused in some places, and every path that admits rows would need the role. It is refused everywhere that it would be stored.

**Cost.** `RENAME COLUMN` binds each direct reader and each rule of the table twice. A view's entry in the catalog grows by the column names of the views that it reads. An upgrade reads each table that has a constraint once more.
