# A `CHECK` was computed for a whole batch at once

**How it showed.** A batch of 800 kB took 2,900 MiB, because its table's constraint padded each value to 30,000 characters.

**Cause.** The constraint was evaluated for all rows together, with no meter.

**Fix.** It is evaluated for pieces of rows under a meter of 64 MiB. A piece that exceeds it is halved, and a single row that does
is refused as too large.

**Test.** `a_constraint_that_takes_much_memory_is_tested_in_pieces` in `testing/engine/tests/writes/large_writes.rs`.

**Cost.** The work on a piece that is halved is lost.
