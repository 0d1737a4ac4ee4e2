# `now()` was the time at which an outage began

**Found by** the tester of the core (a model).

**How it showed.** Confirmed inserts were dated 25 s early, and so expired on arrival.

**Cause.** The head of the log can be read while nobody ticks. Only batches noticed that the commit time had leapt.

**Fix.** A statement that changes anything waits until the log ticks. If a query fixed `now()` in the outage, it fails with `40001`. A transaction of rows whose results are unseen also has the batches' check, and runs again.

**Test.** `no_row_is_dated_by_the_time_at_which_an_outage_began` in `testing/engine/tests/writes/transaction_time.rs`.
