# `REPEATABLE READ` gave two answers for a large view that time changes

**Found by** the tester of the fixes (a model).

**How it showed.** A count of a view with `now()` changed within one transaction, with no `40001`.

**Cause.** If no table had been written to and the view's history could not answer, the newer answer was given.

**Fix.** History answers for up to 50,000 rows. Beyond that the read fails, unless [the view is known not to have changed](../repeatable-reads-beside-time.md).

**Test.** `a_repeatable_read_is_refused_if_time_has_changed_what_no_history_can_answer` in `testing/engine/tests/writes/expiry.rs`.
