# A witness that restarted while another was down stopped the cluster

**This bug is fixed in part.**

**Found by** a reading of the manual (a model).

**How it showed.** It waited until an operator declared the other lost.

**Cause.** It cannot tell whether its disk is old, and etcd may have forgotten along with it.

**Fix.** The third witness [vouches](../a-witness-vouches.md) that etcd has not.

**Test.** `testing/simulation/src/mishaps.rs`, for both the restart and a rolled-back host, and `crates/quorum/src/etcd/tests.rs`.

**What remains.** It still waits after an election that a member of etcd has missed, or one in the last two seconds. The decision says why. While a zone is down, input stops for as long as a second store or etcd member is, since one copy is not enough. A store that has lost its disk cannot catch up then, since the zone may have the only copy.
