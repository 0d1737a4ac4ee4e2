# The Python producer did not resend after an answer was cut off

**How it showed.** If the connection ended within the headers, `insert` raised `JSONDecodeError`, although the batch had
been applied.

**Cause.** Python's HTTP client takes such an answer for a whole one with an empty body.

**Fix.** A success that is not JSON, and a failure that has neither a body nor a length, count as no answer, so the
batch is resent.

**Test.** `the_producers_send_the_values_that_they_are_given_and_go_on_after_odd_answers`, in
`testing/program/cluster/clients.rs`.

**Cost.** None.
