# A lagging view delays the restart of a large replica

**This bug is fixed for one shard, and open for several.** It is also K49.

**How it showed.** It is what remains of [memory-15](bug-memory-15-slow-view-delays-every-restart.md). A replica of several processes, or one in a cluster of several shards, replays every view from its last whole checkpoint.
Readers notice only if both replicas of a shard have failed.

**Cause.** Such a replica takes no partial checkpoints.

**Fix.** Each process saves its own part, and no two partial checkpoints are begun at one tick. The leader names its latest one in the invitation, and uses it only if every member reports that it has loaded its part.
A process cannot know whether its last whole part will be completed by the others, so it keeps both of its whole parts beside the partial one. The reproduction recovered with 1.1 million updates, of 6.0 million.

**Test.** `a_replica_of_two_processes_restores_a_partial_checkpoint_if_both_have_their_parts`.

**What remains.** Parts of a partial checkpoint are not fetched from other workers. So a crash between two saves, or a replica of other members, replays everything as before.
With several shards, a replica that leaves a view out sends none of its messages, which another shard may need again. The outbox would have to be saved and restored by view. That was not built: it only saves time, and only when both replicas of a shard have failed.
`testing/known_issues/found/found-313-slow-view-delays-the-restart-of-a-large-replica.py` shows it.
