# A batch that was cancelled during its upload was applied

**How it showed.** `CANCEL QUERY` succeeded on a session whose batch was still arriving. The request then got 200, and the rows
were in the table.

**Cause.** Nothing between a request's first byte and the log looked at whether the session had been cancelled.

**Fix.** Reading any request's body ends at a cancellation, and the client is answered at once. The rest of the body is thrown
away, so the connection stays usable. A batch is checked again after it has been decoded, and before each attempt to delete rows
that had to be looked up.

**Test.** `a_batch_that_is_cancelled_while_it_arrives_is_not_applied` in `testing/program/api/operations.rs`.

**Cost.** None.
