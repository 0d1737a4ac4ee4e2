# A spare's hung disk kept every replica from starting

**How it showed.** While the disk of an idle spare hung, no replica of its shard could start. After a `PURGE`, no view answered.

**Cause.** A new replica waited without a limit for every worker's list of checkpoints, and heartbeats kept the call alive. The transfer of a checkpoint had no limit either.

**Fix.** A worker has 1 s to list its checkpoints, or 10 s if nobody else has one that will do. One that knows that its disk hangs refuses at once.
A transfer is given up when no piece has come for 20 s, however long the whole takes.

**Test.** `replicas_start_and_a_gateway_finds_them_beside_a_worker_that_hangs` in `crates/cluster/src/tests/failover/illness.rs`. The limit on a transfer has no test.

**Cost.** A checkpoint is not used if its only holder takes over 10 s to list a folder.
