# Some names are not quoted

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** The suggested query did not quote, and every dot was taken to follow a schema.

**Fix.** It quotes, and only the first dot counts.

**Test.** `testing/console/truth.test.js`.
