# The console's pages stayed green while nothing answered

**How it showed.** With every gateway dead, the Views page went on saying that no view was behind. The other half of this bug is [http-09](bug-http-09-large-view-not-greyed-out.md).

**Cause.** A page showed a failure only before its first answer.

**Fix.** Every page of polled responses is greyed out, under a warning, once a response is a second overdue (`PolledPage`).

**Test.** "pages turn stale and stay so, whichever role is paused or dead" in `testing/console/staleness.test.js`.

**Cost.** None.
