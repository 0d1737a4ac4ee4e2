# A restarted gateway waited for a worker whose disk hung

**How it showed.** While one worker's disk hung, a gateway that restarted answered no read, although the other replica was healthy.

**Cause.** The search for a shard's leaders tried no other worker while one attempt had had no reply, and the first feed message had to read the hung disk.

**Fix.** An attempt holds back the next for only half a second (`crates/cluster/src/leaders.rs`). It stays open, so a worker that is only slow is still found.
Replicas of other shards search in the same way.

**Test.** `replicas_start_and_a_gateway_finds_them_beside_a_worker_that_hangs` in `crates/cluster/src/tests/failover/illness.rs`.

**Cost.** A node may have a connection to each worker of a shard that is slow to reply.
