# Ending a script's session started it again

**Found by** the tester of the console (a model).

**How it showed.** Each press of End added a copy of its row.

**Cause.** End closes the connection, and the browser sent the request again.

**Fix.** A gateway refuses at once an identity that it has seen.

**Test.** "a script that is ended does not start again" in `testing/console/sql.test.js`.
