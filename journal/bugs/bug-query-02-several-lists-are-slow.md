# Several lists in one group are far slower than in 0.3.0

**This bug is open.**

**Found by** the tester of the fixes (a model).

**How it showed.** Six `string_agg` over 200,000 rows took about 20 s on a busy machine, against 0.6 s. Two or three took ten times as long as before.

**Cause.** The fix of public-01 gives each list's entry a sort key and a digest of every other list's value.

**Test.** None, since it would time the engine.
