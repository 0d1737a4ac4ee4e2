# The console showed a frozen view as live

**How it showed.** With the sequencers dead, the rows were marked "Live, 190 ms old", and the dispatch board gave no warning.

**Cause.** Each second the page set its clock to the time of the log's last tick, so the clock stood still with the log.

**Fix.** The page takes the time only from a head that has kept pace since the last. An answer is also at least as old as the page's own monotonic clock says that it has stood still.
`LiveQuery.stalenessMs` in the TypeScript client does the same, and the Track page shows a query's error instead of part of its answer.

**Test.** "pages turn stale and stay so, whichever role is paused or dead" in `testing/console/staleness.test.js`.

**Cost.** A browser whose clock is wrong is corrected a second later than before.
