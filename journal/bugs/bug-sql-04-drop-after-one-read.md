# A transaction that read once and dropped a table was not checked

**How it showed.** Under `SERIALIZABLE` or with `FOR UPDATE`, a transaction found a table empty and dropped it, along with a row
that had been acknowledged meanwhile.

**Cause.** A single read was taken to need no check unless the transaction wrote rows.

**Fix.** Reads are checked whenever the transaction also changes a definition.

**Test.** `a_table_that_was_found_empty_is_not_dropped_with_a_row` in `testing/engine/tests/writes/definition_races.rs`.

**Cost.** None.
