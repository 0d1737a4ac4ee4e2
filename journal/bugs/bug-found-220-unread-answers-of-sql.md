# Unread answers of SQL were not counted

**How it showed.** Under `--memory 256MiB`, 800 PostgreSQL clients that ran `SELECT * FROM` a view of 300,000 rows, and did not read the answer, took the process to 397 MiB.

**Cause.** The fix of [memory-27](bug-memory-27-slow-readers.md) counted subscribers and `GET /v1/views/NAME`, but not the answers of statements.

**Fix.** An answer of over 128 KiB takes the same room, whether it goes to `POST /v1/sql`, to a portal, to a cursor or to `COPY TO`. The same case now takes 191 MiB.
The answer of a statement that has committed is counted but never refused, since an error would tell the client that nothing has changed.

**Test.** `unread_answers_of_sql_are_counted_but_one_that_has_committed_is_never_refused` in `testing/program/api/many_clients.rs`.

**Cost.** A large `SELECT` or `DECLARE` fails as `overloaded` while slow readers and open cursors fill their room, which takes about 300 of them for each GiB of budget.
