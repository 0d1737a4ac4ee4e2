# An interrupted rolling restart could not be finished

**How it showed.** In [the check of the promises](../checking-the-promises.md), `cluster restart` was interrupted between ending a sequencer and starting it. Every later one failed with "sequencer-1 has exited".

**Cause.** The command began by waiting for all nodes, and started none.

**Fix.** It begins by starting those of this machine's nodes that are not running, as the other commands do.

**Test.** `a_rolling_restart_first_starts_a_node_that_an_interrupted_one_has_left_dead` in `testing/program/cluster/shards.rs`.

**Cost.** None.
