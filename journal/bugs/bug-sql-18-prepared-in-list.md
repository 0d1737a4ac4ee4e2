# A prepared `IN` list changed its answer

**How it showed.** A prepared lookup with `IN ($1, $2)` on a `real` or a `char(n)` found its row once, and never again.

**Cause.** Only constants form a list that is cast to one type, and in the kept plan the parameters are placeholders.
In a live query they are variables, so a subscription lacked the row that the same `SELECT` found.

**Fix.** An item that depends only on placeholders is typed as a constant, and so is one that depends only on the parameters of a
live query.

**Test.** `a_prepared_in_list_gives_the_same_rows_each_time` in `testing/engine/tests/writes/protocol.rs`.
`parameters_in_an_in_list_match_the_rows_that_they_do_in_a_select` in `testing/program/api/live.rs`.

**Cost.** None.
