# A run was forgotten at a change of page

**Found by** the tester of the console (a model).

**How it showed.** The page looked idle, and never showed what the script had committed.

**Cause.** The run's state belonged to the page.

**Fix.** It belongs to the console, until the user changes.

**Test.** "a script that is ended does not start again" in `testing/console/sql.test.js`.
