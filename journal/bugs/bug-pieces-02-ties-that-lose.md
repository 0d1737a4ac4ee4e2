# Ties that lose suspended a rank with one row

**How it showed.** `rank() <= 1` over one leader and 900,000 tied rows was suspended as too much at once: on two workers, in a backfill, or
when all rows were deleted.

**Cause.** A worker, a slice or a part of a time that lacks the leader has all the ties as its winners for a while, and a top-k gathered all
the winners of a group at each step.

**Fix.** Under `rank` and `dense_rank`, a group whose winners are too many for one piece is revised by a sweep, which reads the old winners
and then the losers in pieces (`crates/dataflow/src/operators/top/ties.rs`). It reserves no memory.

**Test.** `ties_that_lose_do_not_make_a_rank_too_large` in `testing/engine/tests/wide_ticks.rs`. The oracle reaches the sweep under its
smallest budget.

**Cost.** None. Each time still reads all the winners of a group that changes, [but only once](bug-found-290-ties-are-read-for-each-part.md).
