# A first retention took windows from a sink that was behind

**Found by** the tester of the fixes (a model).

**How it showed.** The sink stopped, and lacked all five.

**Cause.** The fix of ops-01 took a first retention for a shorter one, but the log holds rows back only for tables that have one.

**Fix.** It is refused again beneath `EMIT FINAL`.

**Test.** `testing/engine/stories/final_windows.story`.
