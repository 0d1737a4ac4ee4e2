# `REPEATABLE READ` can give two answers for a large view that time changes

**This bug is open.**

**Found by** the tester of the fixes (a model).

**How it showed.** A count of a view with `now()` and 20,000 rows changed within one transaction, with no `40001`.

**Cause.** A view's earlier rows are not used once they are stored in runs. If no table was written to, the newer answer is then given.

**Test.** Its script in `testing/known_issues`, which is expected to fail.
