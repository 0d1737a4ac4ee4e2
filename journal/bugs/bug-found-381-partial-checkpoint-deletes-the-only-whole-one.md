# A partial checkpoint deleted the only whole one

**How it showed.** A server was restarted with another `--workers` while a view lagged. Its folder soon held only a partial checkpoint. After a second restart the lagging view had lost its history,
and the server was not ready for over a minute.

**Cause.** It came with the fix of [memory-15](bug-memory-15-slow-view-delays-every-restart.md). A save deletes the files that the replica's ledger does not name, and a replica that has changed its size begins with an empty ledger.

**Fix.** Such a replica saves no partial checkpoint until it has saved a whole one.

**Test.** `a_replica_of_another_size_keeps_the_checkpoint_that_it_began_from_while_a_view_lags` in `crates/cluster/src/tests/local.rs`.

**Cost.** Until then, a restart replays every view from the whole checkpoint.

**Review.** The [attack on partial checkpoints](bug-memory-15-slow-view-delays-every-restart.md) chose `--workers` anew at 24 restarts while a view lagged, and often killed the server again before it had caught up.
No answer was wrong. That the whole checkpoint stays in the folder was only read, and is left to the test above.
