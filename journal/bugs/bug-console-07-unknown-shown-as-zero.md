# Unknown figures are shown as zero

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** The totals counted a missing figure as 0.

**Fix.** Both pages show a dash: for costs while a shard has no worker that answers, and for the rate of a view that is over 5 s behind.

**Test.** `truth.test.js` and `staleness.test.js` in `testing/console`.
