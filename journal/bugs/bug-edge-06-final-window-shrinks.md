# A final window shrank in an open transaction

**Who found it.** The tester of edge cases (a model).

**How it showed.** A plain view with `EMIT FINAL` showed 20 rows, then 17, then 2.

**Cause.** It was that of [the gap in an archive](bug-user-09-open-transaction-reads-a-gap.md).

**Fix.** A transaction does not fix the `now()` of `EMIT FINAL` either.

**Test.** `a_transaction_that_began_before_a_window_expired_is_shown_no_part_of_it` in `testing/engine/tests/writes/whole_windows.rs`.
