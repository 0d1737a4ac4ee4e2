# The test of resizing had no row that several workers held

**How it showed.** `cargo xtask mutants` missed `rescaling-keeps-every-copy`, under which a resized shard takes over every worker's copy of a row. The product was right.

**Cause.** The test relied on a join whose one side was copied for each salt. The planner, already in 0.1.0, moves that view's aggregation below the join, and then copies neither side.

**Fix.** A second test resizes two shards under a salted join and a broadcast one. Neither view aggregates.

**Test.** `rows_that_several_workers_held_are_taken_over_once` in `testing/engine/tests/sharding.rs`, which fails under the mutant.

**Cost.** None.
