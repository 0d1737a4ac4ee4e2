# A lagging view delays the restart of a large replica

**This bug is still open.**

**How it showed.** It is what remains of [memory-15](bug-memory-15-slow-view-delays-every-restart.md). A replica of several processes, or one in a cluster of several shards, replays every view from its last whole checkpoint.
Readers notice only if both replicas of a shard have failed.

**Cause.** Such a replica takes no partial checkpoints.

**Options.** With several processes, each would save a part, and they would have to agree on one partial checkpoint as they do on a whole one. With several shards, a replica that leaves a view out
sends none of its messages, which another shard may need again. So the outbox would have to be saved and restored by view. Neither was built.

**Test.** `testing/known_issues/found/found-313-slow-view-delays-the-restart-of-a-large-replica.py`.
