# The board's buttons did not show their statement

**Found by** the tester of the console (a model).

**How it showed.** A double click made two requests.

**Cause.** They did not use the console's confirmation.

**Fix.** They do. Every such button also sends its statement with an identity, so the browser cannot repeat it.

**Test.** `testing/console/board.test.js`.
