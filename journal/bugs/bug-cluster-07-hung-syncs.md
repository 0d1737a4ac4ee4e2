# A worker whose syncs hung was never replaced

**How it showed.** The syncs of one worker hung. It counted as caught up, no spare replaced it, and the other shard's disks filled with the messages that its old checkpoint needed.

**Cause.** Only a save that failed counted as trouble, and this one never returned.

**Fix.** Each operation on the checkpoint folder is timed (`crates/cluster/src/checkpoint/disk_watch.rs`). While one has been pending for 20 s, the worker does not count as
caught up, and its replica is stuck and ends if the other is well. The worker joins no replica until the disk answers. A save that is merely long is not affected.

**Test.** `a_spare_takes_the_place_of_a_worker_whose_disk_hangs` in `crates/cluster/src/tests/failover/illness.rs`.

**Cost.** A member can send its leader the new report `DiskHangs`. The workers of one replica are always of one state version.
