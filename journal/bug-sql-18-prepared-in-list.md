# A prepared `IN` list changed its answer

**How it showed.** A prepared lookup with `IN ($1, $2)` on a `real` or a `char(n)` found its row once, and never again.

**Cause.** Only constants form a list that is cast to one type, and in the kept plan the parameters are placeholders.

**Fix.** An item that depends only on placeholders is typed as a constant.

**Test.** `a_prepared_in_list_gives_the_same_rows_each_time` in `testing/engine/tests/writes/protocol.rs`.

**Cost.** None.
