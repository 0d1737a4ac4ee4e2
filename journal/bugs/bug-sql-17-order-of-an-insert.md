# An `INSERT` ignored the order of its rows

**How it showed.** `INSERT ... SELECT ... ORDER BY ... ON CONFLICT DO NOTHING` kept the smallest row of each key and not the
first. `RETURNING` came sorted by value.

**Cause.** The binder dropped the order of the source, and the gateway sorted the rows by their values.

**Fix.** The sort keys travel beside the rows, through `ON CONFLICT` and `RETURNING`, and the gateway sorts by them. The rows of
`VALUES` are numbered.

**Test.** `an_insert_takes_its_rows_in_their_order` in `testing/engine/tests/writes/isolation.rs`.

**Cost.** An insert that has an order carries its keys, if its table has a key or it returns rows.
