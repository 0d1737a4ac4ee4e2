# A timestamp without a zone is shown with a Z

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** The API writes both types alike.

**Fix.** A table of rows leaves the Z out for that type.

**Test.** `testing/console/truth.test.js`.
