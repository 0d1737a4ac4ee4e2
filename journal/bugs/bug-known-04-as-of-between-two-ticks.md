# A read between two ticks had rows that had expired

**Found by** the review of the known issues (a model).

**How it showed.** `as_of` counted rows that had gone by the time that it stated.

**Cause.** A view takes account of the passing of time only at ticks.

**Fix.** For a view that time changes, the gateway finds the last tick by a binary search of the log, and the answer states that time.

**Test.** `a_read_between_two_ticks_is_true_at_the_time_that_it_states` in `testing/program/api/steady_expiry.rs`.
