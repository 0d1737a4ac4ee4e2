# The console did not grey out a large view's old rows

**How it showed.** A view of over 5,000 rows looked current until its read timed out, a minute later.

**Cause.** A view that is read in pages had no stale state.

**Fix.** It turns grey when its answer is two seconds old, which allows for the second between reads.

**Test.** "pages turn stale and stay so, whichever role is paused or dead" in `testing/console/staleness.test.js`.

**Cost.** None.
