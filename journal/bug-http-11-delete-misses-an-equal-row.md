# A batch that deleted 1.5 left a row with 1.50

**How it showed.** In a table without a key, `?op=delete` was acknowledged and removed nothing if a numeric, an interval
or a `jsonb` was written in another way than it had been inserted.

**Cause.** The log and the workers match the rows of such a table by their stored bytes.

**Fix.** If a batch of deletes has a value of such a type, the gateway queries the table for equal rows at the head of
the log, and deletes them as they are stored. A row that is stored as it was sent is preferred. The query sees every
batch that had been acknowledged, but it locks nothing: two batches that are in flight at once may choose the same copy
of a row that is stored in two ways.

**Test.** `a_delete_removes_one_equal_row_however_its_values_are_written`, in `testing/program/api/ingest.rs`.

**Cost.** Such a batch reads its table and needs the workers, as `DELETE` does. Other batches cost what they did.
