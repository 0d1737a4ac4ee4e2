# The end of a query took the user to the SQL page

**Found by** the tester of the console (a model).

**How it showed.** The console jumped there, and the answer was gone.

**Cause.** The page owned the run, and always cleared the address at its end.

**Fix.** The console holds the run, and leaves only a watched view.

**Test.** `testing/console/truth.test.js`.
