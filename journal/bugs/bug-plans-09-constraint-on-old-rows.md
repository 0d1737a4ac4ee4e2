# No constraint could be added to a table with a row older than its lateness

**How it showed.** `ADD CHECK`, `SET NOT NULL` and `ADD PRIMARY KEY` failed with `too_late`, naming a row that had been accepted
in time.

**Cause.** These statements create the table anew and copy its rows, and the copy was judged like any insert.

**Fix.** The transaction keeps its own changes apart from the copy, and the writer judges only those, whether they came before the
copy or after it. `sealed` stays true, because a subscription goes over to the rebuilt view at a time after the copy, and so sees
no change.

**Test.** `testing/engine/stories/constraints_on_old_rows.story`.

**Cost.** None.
