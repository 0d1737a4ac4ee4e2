# A grouped `extract` is not found beneath a cast

**This bug is open.**

**Found by** the tester of the fixes (a model).

**How it showed.** `SELECT extract(year FROM at)::int ... GROUP BY extract(year FROM at)` is refused, as in 0.3.0. So is a comparison of that key with an integer in `HAVING`.

**Cause.** It is not proved. The cast may be simplified before the keys are looked for.

**Test.** Its script in `testing/known_issues`, which is expected to fail.
