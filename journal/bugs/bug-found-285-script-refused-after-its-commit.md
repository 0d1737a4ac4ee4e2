# A script was refused as overloaded after it had committed

**How it showed.** While slow readers filled their room, `INSERT ...; SELECT ...` over HTTP got 429 and the hint to try again, although its row had been committed.
A client that followed the hint inserted the row twice. This was caused by the fix of [found-220](bug-found-220-unread-answers-of-sql.md).

**Cause.** Only a commit by the last statement spared the answer. But a query commits the statements before it, and so does `COMMIT`.

**Fix.** Over HTTP, the answer is counted but not refused if any part of the script has committed. The PostgreSQL protocol answers each statement by itself, and is unchanged.

**Test.** `unread_answers_of_sql_are_counted_but_one_that_has_committed_is_never_refused` in `testing/program/api/many_clients.rs`.

**Cost.** The unread answers of scripts that write can exceed the room for slow readers, as those of `RETURNING` can. [found-321](bug-found-321-answers-of-commits.md) has since bounded both.
