# Workers went on from one history of the log into another

**Found by** the tester of the disks (a model).

**How it showed.** After two machines' disks were rolled back, every node had caught up, and a view lacked rows that were acknowledged afterwards.

**Cause.** Only witnesses checked a tick's link to the one before. A checkpoint beyond the head was taken for another log's, and skipped.

**Fix.** Each process checks every page of ticks, and every head, against the latest tick that it has read. A checkpoint of the same history that the log lacks is the same proof. Stopping only that node would let a spare answer without the rows, and a restart would forget the proof. So the node tells the witnesses, which write `lost-history` and stop until that file is removed. `serve` does the same with its own ticks.

**Test.** `testing/program/cluster/lost_history.rs`, and `a_reader_goes_no_further_once_the_log_has_lost_a_tick_that_it_read` in `crates/quorum`.

**What remains of K4.** Rows that only two lost disks held are gone. If every node that read those ticks has also ended, and no checkpoint has them, nothing in the cluster differs from one in which they never happened, so no check can notice.
