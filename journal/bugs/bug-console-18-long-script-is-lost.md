# A very long script is lost without a word

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** The tab's storage refused it, and kept the earlier text.

**Fix.** The page warns, and drops the earlier text.

**Test.** `testing/console/truth.test.js`.
