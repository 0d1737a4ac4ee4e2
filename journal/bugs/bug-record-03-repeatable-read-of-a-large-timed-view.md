# `REPEATABLE READ` can give two answers for a large view that time changes

**This bug is open for views of over 50,000 rows or 4 MiB.**

**Found by** the tester of the fixes (a model).

**How it showed.** A count of a view with `now()` and 20,000 rows changed within one transaction, with no `40001`.

**Cause.** A view's earlier rows are not used once they are stored in runs. If no table was written to, the newer answer is then given.

**Fix.** Runs are read too, up to those limits.

**Test.** `a_repeatable_read_of_a_view_of_the_clock_stays_the_same_for_tens_of_thousands_of_rows` in `testing/engine/tests/writes/expiry.rs`. The rest has a script in `testing/known_issues`.
