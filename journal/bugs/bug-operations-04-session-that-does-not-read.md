# A session whose client did not read could not be ended

**How it showed.** After `CANCEL SESSION`, a PostgreSQL session stayed, with its transaction and its answer, until its socket had
been stuck for 30 s. Revoking its token took as long.

**Cause.** The session waited without a limit to send its last message, which was queued behind the rows that the client was not
reading.

**Fix.** That message is given one second, and the connection is then closed.

**Test.** `a_session_is_ended_although_its_client_reads_slowly` in `testing/program/api/operations.rs`.

**Cost.** A client that is over a second behind sees its connection closed, and is not told why.
