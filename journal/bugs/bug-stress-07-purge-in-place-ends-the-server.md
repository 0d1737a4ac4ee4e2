# A purge in place ended the server at every start

**Who found it.** The tester of limits (a model).

**How it showed.** The table failed, because its queue fitted neither in memory nor on disk.

**Cause.** A table queues all of a purge's deletes before it applies any, and a table's failure is fatal.

**Fix.** A table never fails for room. The search waits, and the replica [reloads the table](../room-for-copies.md).

**Test.** `testing/known_issues/filling_disk.py`.
