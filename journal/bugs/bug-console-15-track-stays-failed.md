# The Track page stays failed

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** Its subscription was never opened again.

**Fix.** It is, after a second, unless it was refused.

**Test.** `testing/console/truth.test.js`.
