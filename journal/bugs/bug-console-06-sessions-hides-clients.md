# The Sessions page hides clients that have listed the sessions

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** It took every `SHOW SESSIONS` for its own.

**Fix.** It hides only those over HTTP, which hold no transaction.

**Test.** `testing/console/truth.test.js`.
