# `now()` moved within a transaction

**How it showed.** A transaction that marked rows with `now()` and then deleted those older than `now()` deleted the rows that it
had marked. One that archived and then deleted lost the rows between its two cutoffs.

**Cause.** Each statement was bound with the latest head of the log as its time, and a query took the time as of which it was
answered.

**Fix.** A transaction's first statement fixes `now()`. That value is put into every later write and query, and into the plain
views that they read. A prepared lookup that reads the clock does not use its kept plan in a block. `statement_timestamp()` still
moves.

**Test.** `now_is_one_time_for_a_whole_transaction` in `testing/engine/tests/writes/transaction_time.rs`.

**Cost.** A prepared lookup that uses `now()` is planned for each execution inside a transaction block.
