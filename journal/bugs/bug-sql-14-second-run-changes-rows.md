# A second run changed rows that the client had read back

**How it showed.** A client read the random key of an order that it had inserted, and the commit stored another. Other rows that
it had read back changed too, and `RETURNING` a random key always conflicted.

**Cause.** Each binding drew new random bytes. A plain `SELECT` was compared only if its table had both been read and had changed
rows.

**Fix.** A step keeps the seed from which its random values are derived. A `SELECT` is compared if it reads rows that the
transaction has computed, and is locked if it reads a table that the transaction has read and aimed a write at.

**Test.** `a_second_run_keeps_the_random_values_of_the_first` in `testing/engine/tests/writes/isolation.rs`.
`a_second_run_does_not_change_what_the_client_has_read_back` in `testing/engine/tests/writes/isolation.rs`.

**Cost.** A `SELECT` that joins a table which the transaction has updated with another now guards both, as promise 3 says, and so
may conflict more often.
