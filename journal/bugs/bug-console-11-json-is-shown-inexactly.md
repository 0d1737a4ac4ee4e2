# JSON and arrays were not shown as they are

**Found by** the tester of the console (a model).

**How it showed.** The string `"123"` looked like the number, `1e400` became null, and keys changed their order.

**Cause.** The page parsed each value and printed it again.

**Fix.** An answer keeps the text of its JSON columns. A view that has one is read by pages, since a line of changes names no types. Arrays are written as PostgreSQL writes them.

**Test.** `testing/console/truth.test.js`.
