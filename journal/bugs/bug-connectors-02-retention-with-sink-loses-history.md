# A retention in the transaction that created an archive lost its history

**How it showed.** `CREATE SINK ... INTO ARCHIVE; ALTER TABLE ... SET (retention = '8 hours')` in one request left 7 of 100 windows.

**Cause.** An archive begins after what has expired at its stamp, and a retention of the same transaction begins at that very stamp.

**Fix.** The first window leaves out a retention that was set at the archive's own stamp. The log then keeps the rows, and the sink computes their
windows from it.

**Test.** `an_archive_has_the_history_that_a_retention_of_the_same_transaction_expires` in `testing/program/api/archives.rs`.

**Cost.** None.
