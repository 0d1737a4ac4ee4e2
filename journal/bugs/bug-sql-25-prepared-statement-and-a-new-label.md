# A prepared statement refused a new label of an enum

**How it showed.** After `ALTER TYPE ... ADD VALUE`, a statement that had been prepared earlier called the label invalid for as
long as its connection lasted.

**Cause.** Parameters were parsed with their types as they were at `Parse`.

**Fix.** If a statement has an enum among its parameters and they cannot be parsed, it is described again, and they are parsed
with the present types.

**Test.** `a_prepared_statement_takes_a_label_that_was_added_later` in `testing/engine/tests/writes/protocol.rs`.

**Cost.** None.
