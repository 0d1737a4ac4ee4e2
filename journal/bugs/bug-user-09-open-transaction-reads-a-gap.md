# An open transaction read a gap in an archive

**Who found it.** The tester who worked as a user (a model).

**How it showed.** Totals fell to nothing, while new connections got "sink is behind".

**Cause.** The view's guard compared a deadline with `now()`, which a transaction fixes, whereas rows expire by the time of each read.

**Fix.** A transaction does not fix the `now()` within an archive's view.

**Test.** `a_transaction_that_began_before_a_window_expired_is_shown_no_part_of_it` in `testing/engine/tests/writes/whole_windows.rs`. It was seen to fail with this fix taken out.
