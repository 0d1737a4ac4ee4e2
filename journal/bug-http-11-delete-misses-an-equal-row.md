# A batch that deleted 1.5 left a row with 1.50

**How it showed.** In a table without a key, `?op=delete` was acknowledged and removed nothing if a numeric, an interval
or a `jsonb` was written in another way than it had been inserted.

**Cause.** The log and the workers match the rows of such a table by their stored bytes.

**Fix.** If a batch of deletes has a value of such a type, the gateway queries the table for equal rows, within the
limits of the caller's role, and deletes them as they are stored. A row that is stored as it was sent is preferred. If
it finds any other form, the batch is guarded as a transaction is, and after a conflict it is tried again under a table
lease. At cluster version 1 there is no guard.

**Test.** `a_delete_removes_one_equal_row_however_its_values_are_written` and
`deletes_that_are_sent_at_once_remove_different_copies`, in `testing/program/api/ingest.rs`.

**Cost.** Such a batch reads its table and needs the workers, as `DELETE` does, and may make other writers wait. Other
batches cost what they did.
