# Alterations changed windows that were final

**How it showed.** The count of a final window went from 2 to 3, and from 2 to 1, and an archive counted 3 rows of 2.

**Cause.** A longer lateness and another retention were checked against materialized views alone, but a plain view may end in `EMIT FINAL` too. `ADD
PRIMARY KEY` was checked against nothing, although a key lets a new row replace one in a sealed window.

**Fix.** Plain views are checked too. A key is refused while a view with `EMIT FINAL` or an archive reads the table. Both checks read only the
catalog, whose version must be unchanged at the commit.

**Test.** `testing/engine/stories/final_windows.story`.

**Cost.** None.
