# An etcd member can need a restart, and two lost disks need `--refound`

**This bug is open.**

**Found by** a reading of the manual (a model).

**How it showed.** A member that was away while the others lost part of their log never follows them again.

**Cause.** etcd replaces the node's process, so that signals reach it, and nothing of ours is left to restart it.

**Test.** The fault `refound-etcd`, and `entry-58`, which is expected to fail.

**What was weighed.** Another node could remove the member, which makes it exit. A wrong verdict would then cost etcd its redundancy until somebody started the member. Members could refound by themselves, but two empty ones cannot tell a third that is dead from one that is cut off. Neither was built. `cluster status` and `--check-alive` name the member, and `cluster up` restarts it.
