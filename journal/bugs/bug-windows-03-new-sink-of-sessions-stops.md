# A sink of final sessions that is created again stops needlessly

**This bug is open.**

**Found by** the tester of the fixes (a model).

**How it showed.** It named windows as lost that had never existed.

**Cause.** A new sink holds rows only from its creation, and a session may stay in its view for a few seconds, so any gap may have lost one.

**Test.** Its script in `testing/known_issues`, which is expected to fail.
