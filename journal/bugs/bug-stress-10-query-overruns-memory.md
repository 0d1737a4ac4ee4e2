# A query that could not spill overran the budget

**Who found it.** The tester of limits (a model).

**How it showed.** It was stopped only at 700 MiB of 512.

**Cause.** Only the periodic check could stop it.

**Fix.** Its backfill [waits](../room-for-copies.md) as soon as there is no room. The peak was then 478 MiB.

**Test.** `testing/known_issues/filling_disk.py`.
