# A clock that is over a year behind replaces a sound certificate

**This bug is open.**

**Found by** the tester of the fixes (a model).

**How it showed.** Clients got an expired certificate until the clock was set.

**Cause.** The fix of core-03 renews a certificate that has yet to begin, and cannot tell which clock was the wrong one.

**Test.** Its script in `testing/known_issues`, which is expected to fail.
