# A replica that was a minute behind never caught up

**How it showed.** With five shards at 20,000 scans a second, replicas that started from a checkpoint a minute old barely gained, while their worker threads were idle.
A standby pool could therefore fail to take over.

**Cause.** Such a replica is sent all that the other shards have computed since its checkpoint, which outgrows the pool for incoming rows. Each payload of some 200 bytes
was spilled by itself, into 4 KiB of disk, and was read back with a read that waited for the disk. New payloads spilled too, so the replica moved at about the speed of the clock.

**Fix.** Small payloads are gathered, as they arrive, into blocks of up to 64 KiB, which are spilled whole. A block that has been read back stays in the pool for its other payloads.
In the reproduction one worker made 10,000 to 20,000 reads where it had made 150,000 to 310,000. The replicas caught up in 20 and 37 s on a machine with four to six times as many
runnable threads as cores. In two other runs on that machine they had not within the 60 s that the script allowed.

**Options.** The receiver could have stopped fetching messages that are far ahead. But messages are only roughly in order of time, so it might then wait for one that is behind
those. Nor would it help a replica whose payloads pile up while it waits for one shard.

**Test.** `a_backlog_of_small_payloads_comes_back_from_disk_in_few_reads` in `crates/dataflow/src/shard_exchange/blocks.rs`.

**Cost.** A payload of a view that lags keeps its whole block, on disk if need be.
