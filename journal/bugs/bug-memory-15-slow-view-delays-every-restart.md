# A lagging view delays every restart

**How it showed.** Beside a view that had lagged for 100 s, an unrelated view answered 33 to 48 s after a crash, and otherwise after 2 s.

**Cause.** A checkpoint holds every view at one time, so none is taken while one lags, and a restart replays the log since the last for all of them.

**Options.** The first four were weighed on paper.

| option | why or why not |
| --- | --- |
| Suspend a view that has held back checkpoints for some seconds | The contract says that being late suspends no view. |
| Leave it out of the checkpoint, and compute it from the tables after a restart | It would lose its history, of which the contract promises a minute across restarts too. Other shards would also miss its messages. |
| Save its history, and add the difference from its new content as one change | The times in between would read wrongly, and the two replicas would disagree. |
| Restore it from an older checkpoint, beside the others from a newer one | This keeps every promise. It needs the shared tables and operators to run twice until the view has caught up, and the two copies to be joined again then. |
| **Restart from the older checkpoint without the other views, and install those when the replay reaches a newer, partial one** | Chosen. Nothing runs twice, and attaching a view to running nodes is what every `CREATE` does. |

**Fix.** While a checkpoint is overdue and a view lags, a replica saves the state and history of the views that keep up (`crates/cluster/src/replica/partial_checkpoints.rs`). The folder keeps
the last whole checkpoint beside it. Saved state goes only to nodes that are not running, and only at the tick, log and build that it was saved at. A partial checkpoint that
cannot be used is skipped. The unrelated view now answers 4 s after a crash.

**Test.** `a_restart_beside_a_view_that_lags_does_not_compute_the_others_again` in `crates/cluster/src/tests/local.rs`.

**Cost.** While a view lags, only one whole checkpoint is kept, so if that is damaged the replica starts from the log's tables. The first save after such a restart writes the restored views' state again.
The tables, and the nodes that the lagging view shares with others, are still replayed from the whole checkpoint, because that view needs their changes.

An independent review found [two](bug-found-380-restart-recomputes-a-view-that-a-lagging-one-reads.md) [bugs](bug-found-381-partial-checkpoint-deletes-the-only-whole-one.md) in this fix, which are fixed too.

**What remains.** [Larger replicas](bug-found-313-slow-view-delays-the-restart-of-a-large-replica.md) take no partial checkpoints.

**Review.** A randomized attack killed `serve`, or the workers of a cluster, 344 times while views lagged, and the logs show 260 restores from a partial checkpoint. It drew on 42 queries,
which the lagging views shared with the prompt ones: joins, rankings, aggregates, temporal filters, final windows, recursion, families, views on views and live queries. Between the checkpoints it created, dropped,
replaced, renamed, suspended, resumed and replanned views, added columns and indexes, altered limits, truncated and purged. It also killed during the replay, changed `--workers`, spilled under 96 MiB,
damaged or deleted files, and wiped a worker so that it fetched the other's checkpoint. The build took checkpoints every 0.7 s, and nine more kills were of an unaltered build.

Every view matched `VERIFY`, the same query asked ad hoc, and the sum of its subscription, wherever those applied. Subscriptions resumed from up to 15 s before each crash, and got the same changes again. A build that left out one worker's state
was caught at its first restart. The attack also passed when it began from a data folder, a cluster and a backup of 0.1.0. Reading the code found [one race](bug-found-440-two-partial-checkpoints-at-one-tick.md), which is fixed.
