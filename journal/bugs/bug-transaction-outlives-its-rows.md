# A transaction acted on rows that had expired by its stamp

**How it showed.** `BEGIN; UPDATE t SET at = now()`, a wait until a row had left by the retention, and `COMMIT` brought the row back. Counts, `RETURNING` and `FOR UPDATE`
included such rows, and `ON CONFLICT` added to a counter that should have begun again.

**Cause.** The log's guard notices writes, and an expiry is no write.

**Fix.** A guard has a deadline, `expires`, which the sequencer checks against the stamp. It is the first expiry among the rows that the statements found
(`crates/gateway/src/session/expiry.rs`). A transaction that misses it runs again, as after any conflict. A simple `UPDATE` or `DELETE` has its old rows anyway.
Any other statement first runs a search, which is the highest part of its query whose rows are still those of the table.

**What is left by design.** If the found rows expire at more than ten times in a minute, a count that the client has seen is untrue before any `COMMIT` can arrive.
A migration's `UPDATE` of every row would fail at each attempt. Those rows are ordered as expiring just after the transaction. Rows whose event time is raised are never exempt.

| option | why not |
| --- | --- |
| Any expiry in the table is a conflict. | Nothing could commit on a busy table. |
| Check in the gateway before the commit. | The stamp may be 5 s later. |
| Have statements pass over the rows that expire within 5 s. | A deleted row would stay visible, and a keep-alive would be lost. |
| Exempt statements of over 1,000 rows. | Size is not the cause: 900 rows under a retention of a minute never commit, and a million under a year need no exemption. |
| Choose the stamp before the read. | Nobody knows when the client will commit. |

**Wrong guess.** At first only the rows after a `LIMIT` counted. Deleting the five oldest rows of a table that lost one each millisecond then failed at every attempt.

**Cost**, as medians of one run in a development build, on 300,000 rows. An update or an upsert by key still takes one tick. `FOR UPDATE` by key took 4.8 ms in place of 1.6, and an update
whose subquery counts the whole table 154 ms in place of 52. Tables without a retention run no search.

**Tests.** `testing/engine/tests/writes/expiry.rs`.
