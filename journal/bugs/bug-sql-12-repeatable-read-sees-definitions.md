# `REPEATABLE READ` saw a later `TRUNCATE` or replacement

**How it showed.** One query gave two answers in a transaction, if its table was truncated or swapped, or its view replaced, in
between.

**Cause.** Names were looked up in the latest catalog, and a new table has not been written to since the snapshot.

**Fix.** The snapshot keeps its catalog. A read fails with `40001` if a table or view behind it no longer means what it did then.
A view that has only been planned again means the same.

**Test.** `a_repeatable_read_does_not_see_a_later_definition` in `testing/engine/tests/writes/isolation.rs`.

**Cost.** None.
