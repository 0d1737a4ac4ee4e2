# Signing in again erases the editor's text

**Who found it.** The tester of the console (a model), in Chromium.

**Cause.** Each new token cleared the tab's storage.

**Fix.** It is kept for a token of the same name, and after an engine that had none.

**Test.** `testing/console/truth.test.js`.
