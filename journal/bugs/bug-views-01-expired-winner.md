# A LIMIT over a join kept expired rows for ever

**How it showed.** A view with `LIMIT 1`, `min` or `max` over the join of an expiring table with one that only grows kept rows that had
expired, and grew to several rows. It needed rows to arrive at the very tick at which their partners expired.

**Cause.** The join emitted the pairs of an expiring row and a new one twice, with opposite signs and in different pieces. A top-k dropped a
retraction from a piece if enough others sorted before it. Those of the passing pairs did, and then cancelled, so the true winner was never
retracted.

**Fix.** A top-k never prunes a retraction. That also removed the special case for sliced backfills, which had the same cause.
`ARCHITECTURE.md` now says what an operator may assume of a time, and the oracle cuts up and shuffles every time to check it. Joins no
longer emit such pairs either: see [the series that never ended](bug-pieces-01-passing-pairs.md).

**Test.** `rankings_stay_right_however_a_time_is_divided` in `testing/engine/tests/oracle/pieces.rs`, which finds it in 4 of its 16 seeds, and
`a_large_group_keeps_only_its_retractions_and_the_additions_that_can_win` in `crates/dataflow/src/operators/top.rs`.

**Cost.** The retractions of a large group are now all routed to its worker, where before most were dropped first.
