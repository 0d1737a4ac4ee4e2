# A watched view that grows freezes the tab

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** Its size was measured only when it was opened.

**Fix.** It is read by pages once its copy passes 5,000 rows.

**Test.** `testing/console/truth.test.js`.
