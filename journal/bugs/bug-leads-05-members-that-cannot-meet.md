# A replica whose members could not reach each other stood still for ever

**How it showed.** Two followers of a replica were cut off from each other, but not from their leader. The replica was never replaced, and its healthy workers were lost to the shard.

**Cause.** The leader watches its members, but nothing watched the connections between them, and a member dialled another for ever.

**Fix.** Those connections now have keepalive probes, and fail after 10 s without an acknowledgement (`crates/cluster/src/placement/mesh.rs`). A member that cannot connect
for 5 s tells its leader, which leaves out one of the two at random when it forms the next replica, or resigns if that is itself.

**Test.** `a_replica_forms_without_a_member_that_the_others_cannot_connect_to` in `crates/cluster/src/tests/failover/illness.rs`. The probes need a firewall to show, and have no test.

**Cost.** A member can send its leader the new report `CannotReach`. The workers of one replica are always of one state version.
