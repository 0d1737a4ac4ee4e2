# Sessions that outlast their rows

**Problem.** `EMIT FINAL` shows a window from when it is sealed until its first row is about to expire. For a long session the second time comes first, so it never appeared, and nothing said so. Under Marrow's limits that was any session over about 100 minutes.

**Options.**

| option | what speaks against it |
| --- | --- |
| Keep the rows of open sessions | Expiry would depend on a view, and a key that is never idle would keep its rows for ever. |
| Cut a session at a greatest age | The cuts of an endless session would depend on its first row, which has expired. The view would no longer be a function of its table. |
| Cut only sessions that are already long, at multiples of a length | Each part depends on rows up to two lengths before it, so it must leave the view that much sooner, and sinks must look that far back. |
| A union with a branch that only fails | It hides the view's key, which a PostgreSQL sink's table has. |
| Make the bounds on `now()` fail, and offer a cut at every multiple of a length | The cut also divides short sessions. |

**Choice.** The last. A session is too long if it is sealed no sooner than it leaves. That needs no clock, so the error comes with the row that causes it, before anything has expired. While the session is open, the part that the table
still has is too long as well, because its rows reach from within a gap of the oldest time kept to within a gap of the cutoff. So the error lasts until the rest is sealed. A sink's recomputation from the log meets the same error, so
it stays stopped and keeps the rows until the view is mended. `cut_every` is only one more key, `date_bin` of the time.

**What was wrong at first.**

- An error counts only for a row that nothing else excludes. `HAVING count(*) > 100` or `WHERE window_end - window_start > '8 hours'` may be false for every part that the table ever has, and true for the whole. Such terms now let a session through that is too long.
- An inner join of two sessions was checked by a filter beneath the join, and the planner rightly held that error back for lack of a partner. The join now takes a partner with any end if the session is too long.
  That error lasts only while both sessions have the same start, which is at least until the first row expires.
- A `TUMBLE` that was joined to a shorter one passed the check of each table by its own length, and could never appear. It gets the same error.
- A plain view with `EMIT FINAL` becomes a part of its reader's query, so the reader's `WHERE n > 100` excused the session in silence. The plain view's aggregates and bounds now fail too for such a session.
- A condition on the second item of a join excused it as well: one on that item's bounds, or `a.kind = 'out' AND b.kind = 'home'`, whose two rows the table never has at once. So the rule was turned round.
  A term lets a long session through unless it reads only the first item's own columns, or equates a key of two items.

**What remains.** A key of a join still excuses a session. If the only two rows that share that key are never in the table together, there is no error. To let such a session through would leave the join with no key but the start.

**Cost.** Each change to a session evaluates one more comparison. In a join of sessions, a filter on a later item is applied after the join and no longer before it. Neither is measured.
