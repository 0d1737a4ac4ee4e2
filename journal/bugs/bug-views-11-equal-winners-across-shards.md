# A top-k over several shards lost copies of equal rows

**How it showed.** With two shards, the two lowest prices of each item in an append-only table lacked a row for half of the items, if the
two had been equal and a lower one then came.

**Cause.** The top-k that merges the shards forgot its losers. When a better row displaced one of two copies, its addition pushed one copy
out, and the retraction, in a later step, took the other.

**Fix.** A second phase keeps its losers whenever only some copies of a row may fit, which is under `row_number` with a limit above 1. With
a limit of 1, or where ties share a place, a displaced row has lost all its copies before its retraction comes.

**Test.** `a_ranking_over_shards_keeps_the_copy_of_a_winner_that_is_not_displaced` in `testing/engine/tests/wide_ticks.rs`.

**Cost.** The second phase stores up to k more rows for each shard and group. Its plan and state change.
