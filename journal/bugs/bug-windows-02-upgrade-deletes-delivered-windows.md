# The upgrade deleted final windows that a sink had kept

**Found by** the tester of the fixes (a model).

**How it showed.** Under 0.3.0 a table was truncated, and its delivered windows stayed in PostgreSQL. The first start after the upgrade deleted them.

**Cause.** The fix of connect-11 guessed that a sink which had reported no coverage covered all time.

**Fix.** The guess is gone. Such a sink covers the windows from its view's oldest on, as it did in 0.3.0.

**Test.** None in CI, since it needs the program of 0.3.0 and a PostgreSQL that both write to. The tester's script failed before the fix and passes with it.
