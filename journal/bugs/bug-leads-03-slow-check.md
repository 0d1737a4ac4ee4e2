# A slow `CHECK` froze a gateway

**How it showed.** Two inserts whose rows made a `LIKE` in a constraint slow stopped a gateway from answering anyone.

**Cause.** Constraints were evaluated on the async threads, with no limit on their work, and a panic would have ended the process.

**Fix.** They are evaluated on other threads, for statements and for batches, with panics contained. A row that takes more work
than one row of a view may is refused as too large. A statement can be cancelled meanwhile.

**Test.** `a_row_whose_constraint_is_too_costly_is_refused` in `testing/engine/tests/writes/large_writes.rs`.

**Cost.** Even a small write to a table with a `CHECK` changes threads once.
