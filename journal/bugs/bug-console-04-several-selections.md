# The whole editor ran although a line was highlighted

**Found by** the tester of the console (a model).

**How it showed.** After a Ctrl-click, a `DELETE` that was not highlighted ran.

**Cause.** Only the editor's main range was looked at.

**Fix.** All the highlighted ranges run, in order.

**Test.** "every highlighted part runs, and nothing else" in `testing/console/sql.test.js`.
