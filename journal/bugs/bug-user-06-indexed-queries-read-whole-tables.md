# Queries by an indexed numeric, interval or char read whole tables

**Found by** the tester who followed the manual (a model).

**How it showed.** `EXPLAIN` showed no lookup for a range of a `numeric` or a `char`, for any use of an `interval` or an unscaled `numeric`, or for a `USING` of a `varchar` and a `text`.

**Cause.** A probe compares stored bytes, and `1.5` and `1.50` are stored differently, so the planner left such types out. It also took only a bare column for a key.

**Fix.** All the forms of one value are next to each other in an index, so a bound is put before or after them all. An equality is such a range, unless the column's scale says which form it has. The planner looks through casts that change no bytes.

An index that stored canonical copies would also serve a join or a wide `IN` by such a column. It would add a column to each row, and was not built.

**Test.** `testing/engine/tests/writes/stored_forms.rs`.
