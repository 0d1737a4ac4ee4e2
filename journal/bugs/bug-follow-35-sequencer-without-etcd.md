# A standby sequencer that could not reach etcd said that it had caught up

**Found by** the tester who followed up leads (a model).

**How it showed.** Input stopped when the leader was then taken down.

**Cause.** A check used only the paths that the node needed at that moment. The same hid a gateway's broken path to one store, one sequencer or one replica.

**Fix.** A sequencer reads from etcd in its check, and every node [tries the nodes that it may need](../a-check-tries-every-path.md).

**Test.** `a_node_fails_its_check_only_for_a_peer_that_others_reach_and_it_does_not` in `crates/launcher/src/health_tests.rs`. Five such cuts were also made in a real cluster, and each was named.
