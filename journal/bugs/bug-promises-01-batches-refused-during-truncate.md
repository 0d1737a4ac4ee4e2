# Good batches got 404 while their table was truncated twice

**How it showed.** With two `TRUNCATE`s or new constraints in a row, producers were told that the table had been
dropped, which means that resending will not help.

**Cause.** Those statements give the table a new id, and the gateway submitted a refused batch only once more.

**Fix.** The gateway decodes and submits the batch again for as long as the table has changed. After ten times it
answers 503, which tells the producer to resend. See also
[http-07](bug-http-07-batch-decoded-by-a-former-definition.md).

**Test.** `no_batch_is_refused_for_good_while_its_table_is_made_again_and_again`, in `testing/program/api/ingest.rs`.

**Cost.** None.
