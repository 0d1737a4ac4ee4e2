# A restart computed a view from its tables because a new, lagging view read it

**How it showed.** A view that read a costly one was created, and lagged. After a crash, the costly view answered only after 27 s, which is as long as it had taken to compute.

**Cause.** It came with the fix of [memory-15](bug-memory-15-slow-view-delays-every-restart.md). The restart left the costly view out until the partial checkpoint, and so discarded its state in the whole one.
The replay then created the lagging view, which started the shared nodes empty and backfilled them at once. They were running when the partial checkpoint was reached, so they took no state from that either.

**Fix.** A restart compares the plans at the two checkpoints. A view is not left out if it has state that an index, or a view that is not left out, comes to share between them.

**Test.** `a_restart_keeps_the_state_of_a_view_that_a_new_and_lagging_view_reads` in `crates/cluster/src/tests/local.rs`.

**Cost.** Such a view is replayed from the whole checkpoint. A restart that uses a partial checkpoint plans the catalog twice.

**Review.** The [attack on partial checkpoints](bug-memory-15-slow-view-delays-every-restart.md) created lagging views between the two checkpoints that read prompt views or had their queries, some with sliced backfills.
No answer was wrong. It did not measure how long a restart took.
