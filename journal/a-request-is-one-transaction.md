# A failed request left half of itself behind

**Problem.** Outside `BEGIN`, a request committed early at each `SELECT`, `SUBSCRIBE`, `VERIFY`, `PURGE` and `CREATE TOKEN`. A debit, a read and a failed credit in one
query string left the balances at 70 and 0, where PostgreSQL has 100 and 0. The client saw only the error. In the console, a `SET` said "Done" and was forgotten, and a script
that had replaced a token said that it had committed nothing.

**How we knew.** `testing/program/drivers/whole_requests.py` and `Requests.java` send about 100 requests to both systems, as query strings, pipelines and JDBC batches. Release 0.4.0 differed on most lines.

## Which requests commit early

| option | what it costs |
| --- | --- |
| none, over either protocol | An HTTP script that loads rows, creates a view and reads it would compute that view by itself, within the limits of a transaction. Such scripts were documented, and are told what they committed. |
| only scripts over HTTP | The two protocols differ. |
| as before, with a notice | Drivers hide notices, and the debit stays. |

**Choice.** Only scripts over HTTP. The PostgreSQL protocol has no way to report a commit beside an error.

A request of several statements is now an implicit block, with one `now()`, one snapshot and its own cursors. A pipeline's first statement learns that by looking at the next message, which the client owes us anyway.
The last statement is answered after the commit, so `UPDATE ...; SELECT ...` can still run again and never gets `40001`. A result in the middle has been sent, and must hold as it must after `BEGIN`.
A statement about a cursor is the exception: it can fail after the session has run it, so the commit follows it.

`PURGE` cannot share a transaction. PostgreSQL commits a `VACUUM` at once if it is the first of a pipeline, and a later error then leaves it. A purge is less harmless, so it waits for the `Sync`, and any statement after it fails both.
We did not require that `Sync` be the very next message, since drivers may send a `Close` or a `Flush` between the two.

## Tokens

`CREATE TOKEN` was a transaction of its own, so that no secret would be shown that might be rolled back. That was the wrong fear: such a secret opens nothing. The harm was a token that took effect although its script failed.
It is now a definition like any other, which keeps the tokens that it generated for when it runs again. A script answers only for its last statement, so `committed` lists the secrets, also in an error.
A client that replaces its own token would be cut off by that very commit, so its connection stays until the answer has been sent.

## Settings in the console

| option | what it costs |
| --- | --- |
| refuse a script that ends in `SET` | After `SET ...; SELECT ...` the user still believes that the setting holds. |
| a session at the gateway | It is lost at a failover, and must be expired and counted. |
| the client sends its settings, and gets back those that the script leaves | One option of `POST /v1/sql`. |

**Choice.** The last. The page lists the settings, so that they are never a surprise. The engine reports them, so the console parses no SQL, and `set_config` and rollbacks are right too.

## A script that is sent twice

A script with `once` records its identity in the log before it runs. If the log refused that record, any script without rows could run regardless, so that an operator could drop a view. A swap of two names could then run twice.
Judging each commit by its edits is not enough, since the repetition of `DROP TABLE a; SELECT 1; CREATE TABLE a ...` would drop the new table. So the whole script must consist of statements that remove, stop or limit something.
