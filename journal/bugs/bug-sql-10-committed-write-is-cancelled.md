# A write that had committed was reported as cancelled

**How it showed.** A large `DELETE ... RETURNING` was answered with `57014`, and its rows were gone.

**Cause.** The statement commits before its rows are sent, and a cancellation could end the sending.

**Fix.** Once a statement has committed, its rows are sent to the end. If anything else keeps them from being sent, the connection
is closed with a message that says that it has committed. The types of a prepared write's result are checked in each of its runs,
before the commit.

**Test.** `a_write_that_has_committed_is_not_cancelled` in `testing/engine/tests/writes/protocol.rs`.

**Cost.** None.
