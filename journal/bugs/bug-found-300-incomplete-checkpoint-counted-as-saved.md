# A checkpoint that lacked a part counted as saved

**How it showed.** It was found by reading, and then shown by the test below. If one process of a replica failed to save its part twice in a row, or abandoned it, the replica had no complete checkpoint left.
No answer was wrong, but a restart then needed the other replica, or computed every view again.

**Cause.** A member told its leader only that it was done with its part. The leader judged the checkpoint by its own part, and so let the log and the other shards' messages go. Each process kept the last two
parts that it had saved itself, whether or not the others had theirs. For the same reason, queries that made only a member abandon its checkpoints were never paused.

**Fix.** A member reports whether its part was saved, failed or was abandoned, and a checkpoint is saved only if every part is. Each command to take a checkpoint names the last complete one, and every process
keeps its part of that, for up to ten minutes.

**Test.** `a_replica_keeps_its_last_complete_checkpoint_while_one_of_its_processes_saves_no_part` in `crates/cluster/src/tests/failover.rs`.

**Cost.** Members have two new reports, and the engine's command has a new field. Both pass only within one state version. With several shards, a member whose disk is full now retains the log for ten minutes, as a leader does.

**Review.** In a cluster whose replicas have two processes, the checkpoint folders of one to three workers were made read-only in turn, for up to 25 intervals in all, while views were created and dropped. All the workers were then killed.
In each of 8 rounds both replicas still had a complete checkpoint, neither started from the tables, and every view was right. The limit of ten minutes was only read.
