# A rank read all its ties again for each part of a large change

**How it showed.** After one statement had deleted 900,000 rows that tied under `rank() <= 1`, the view took 8 s to catch up, and a read got 503. It took 4 s before
the fix of [memory-08](bug-memory-08-one-large-write-under-many-views.md) made the parts of a large change smaller.

**Cause.** The first part deleted the leader, so all the ties became winners. Each later part then swept all of them to apply its own few rows, which is quadratic.

**Fix.** Under `rank` and `dense_rank`, a top-k sorts all the parts of a time first, as window functions do, and then sweeps each group once. The sweep takes its changes in pieces
too (`crates/dataflow/src/operators/top/ties.rs`). Ties that win at no time are no longer promoted at all. The sort is counted and spills, so the bound on memory is as it was.

Skipping over the ties that a part does not touch was rejected, since the sweep would still read past all the rows that the earlier parts had deleted.

**Test.** `a_time_that_comes_in_many_parts_reads_the_ties_once` in `crates/dataflow/src/operators/top/tests.rs` counts the pieces of work.
`ties_that_are_swept_in_tiny_pieces_give_what_ranking_all_the_rows_does` checks the sweep against plain loops.

**Cost.** Such a top-k begins on a time only once it is complete, and sorts the input of a wide time where it used to sort its output.

**Review.** Random rankings, lists, percentiles, a recursion and rows that need a reservation were compared with PostgreSQL 1,455 times, on one process and on two shards, with budgets of 192 to 384 MiB and 28 restarts after a kill.
Statements changed up to 200,000 rows, most of which tied, in tables with a key, without one, append-only and with a retention. No answer differed. The sweep is very slow under a budget of 16 KiB, as [seed 400603 of the oracle](../checking-the-promises.md#the-other-checkers) shows.
