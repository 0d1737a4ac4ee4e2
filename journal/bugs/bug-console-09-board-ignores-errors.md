# The board is live while a row breaks one of its views

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** It never looked at their errors.

**Fix.** It shows the error in place of its figures.

**Test.** `testing/console/truth.test.js`.
