# The shortcut to a twin's checkpoint assumes that the twin lasts

**No fault was found.**

**Found by** a reading of the code (a model).

**How it showed.** It never did. If the twin dies, the replica goes on from its own checkpoint, and has lost only the time of its replay. A network that is slower than was assumed also costs only time, and the wait doubles after each shortcut.

**Test.** `a_replica_whose_peer_dies_as_it_starts_again_goes_on_from_its_own_checkpoint` in `crates/cluster/src/tests/failover/shortcut.rs`.
