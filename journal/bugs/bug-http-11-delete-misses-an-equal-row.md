# A batch that deleted 1.5 left a row with 1.50

**How it showed.** In a table without a key, `?op=delete` was acknowledged and removed nothing if a numeric, an interval
or a `jsonb` was written in another way than it had been inserted.

**Cause.** The log and the workers match the rows of such a table by their stored bytes.

**Fix.** If a batch of deletes has a value of such a type, the gateway queries the table for equal rows, within the
limits of the caller's role, and deletes them as they are stored. A row that is stored as it was sent is preferred. The
batch is guarded as a transaction is, and after a conflict it is tried again under a table lease. If it had found no
other form, it then searches only the rows that the log has admitted since, so a large table is not read within the
lease. For cluster version 1, see [found-160](bug-found-160-unguarded-delete-before-finalizing.md).

**Test.** `a_delete_removes_one_equal_row_however_its_values_are_written`,
`deletes_that_are_sent_at_once_remove_different_copies` and
`a_delete_removes_an_equal_row_that_arrives_just_before_it`, in `testing/program/api/ingest.rs`.

**Cost.** Such a batch reads its table and needs the workers, as `DELETE` does, and may make other writers wait. On a
table that is being written, such batches commit one at a time. Other batches cost what they did.
