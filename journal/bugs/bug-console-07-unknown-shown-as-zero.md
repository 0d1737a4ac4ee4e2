# Unknown figures are shown as zero

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** The totals counted a missing figure as 0.

**Fix.** The Tables page shows a dash. The Views page is not mended: its API has no way to say that a figure is unknown.

**Test.** `testing/console/truth.test.js`.
