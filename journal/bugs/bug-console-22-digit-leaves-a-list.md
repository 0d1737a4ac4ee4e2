# A digit that is typed in a list switches the page

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** Lists did not count as inputs.

**Fix.** They do.

**Test.** `testing/console/truth.test.js`.
