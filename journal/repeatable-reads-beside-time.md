# Repeatable reads beside the passing of time

**Problem.** The log tells a `REPEATABLE READ` transaction of writes, but not of rows that expire or that `now()` moves. Where no history could answer a later read, it got the newer answer (record-03, K81).
No option was timed.

| option | what speaks against it |
| --- | --- |
| Fail every such read. | A tool could never read two tables with a retention, even of a year. |
| At the first read, search every table for its oldest row. | Each transaction would scan tables that it never reads. |
| Have the log track each table's oldest event time. | It knows nothing of deletes, so a table that has ever lost a row would fail for good. |
| Ask whoever has seen the changes. | Chosen. |

A view's feed says whether the view changed between the two times. For a table, each worker notes in its sketch the span in which no row has expired, and the read stands only if every partition
vouches for it. A worker that has started since the snapshot cannot. Nobody is asked if the query's own condition leaves out the expired event times, or if the same query has run before and its deadline still holds.

**Cost.** A later read of a table with a retention asks every worker once. A read of a view with `now()` fails once the snapshot is older than the view's minute of history. A later read of a plain view with `EMIT FINAL`, or of an archive's view, runs twice.
