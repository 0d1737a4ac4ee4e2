# A worker whose disk hung as its replica started kept its shard from starting

**How it showed.** The fault `hung-amid-starts`, with seed 25 on two shards, froze a worker's disk and purged a table. No view answered until the disk was thawed, since the shard's other worker waited for the frozen one's checkpoint.

**Cause.** Only operations on checkpoints were timed. A replica that starts also opens its record of crashes and counts the start, and it did so untimed, on the task that would have ended it. So it never counted as stuck.

**Fix.** Those operations are timed, and run on another thread (`Host::on_disk` in `crates/cluster/src/host.rs`). Every worker also touches and syncs its data folder every 5 s, which shows a hang
wherever else the worker waits, and in a spare.

**Test.** `a_replica_whose_disk_hangs_as_it_starts_is_given_up` in `crates/cluster/src/tests/failover/illness.rs`, and that run of the fault suite.

**Cost.** Each worker syncs one folder every 5 s. The other replica still waits for up to 25 s, until the disk counts as hung.
