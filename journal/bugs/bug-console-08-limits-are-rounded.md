# A table's retention and lateness are rounded

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** They were formatted as ages.

**Fix.** They are written exactly.

**Test.** `testing/console/truth.test.js`.
