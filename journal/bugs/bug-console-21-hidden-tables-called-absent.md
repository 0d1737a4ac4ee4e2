# A role that may see no table was told that there is none

**Found by** the tester of the console (a model).

**How it showed.** A monitor read "There are no tables yet."

**Cause.** An empty catalog was taken for an empty engine.

**Fix.** With a token, the page says that there is none that the role may see. To say more would tell the role what it may not know.

**Test.** `testing/console/truth.test.js`.
