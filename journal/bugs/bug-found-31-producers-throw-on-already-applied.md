# Both producers failed on `already_applied`

**How it showed.** A producer that resent an old batch got an exception, although the contract says to go on. A caller
that then sent the rows again doubled them.

**Cause.** The clients treated every 409 as a failure.

**Fix.** They return a receipt that is marked as forgotten. Its time is that of the head of the log, so a read at that
time includes the batch.

**Test.** `the_producers_send_the_values_that_they_are_given_and_go_on_after_odd_answers`, in
`testing/program/cluster/clients.rs`.

**Cost.** None.
