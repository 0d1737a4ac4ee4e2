# A worker that waited for a checkpoint hid the loss of exchange messages

**How it showed.** It was found by reading, and then shown by the test below. Shard 0 has saved no checkpoint, so its second worker waits for one. Shard 1 has saved some, and then loses them on both its workers.
Shard 1 never caught up again, and no view advanced.

**Cause.** Shard 0's replica had released the messages that shard 1 now needed. Shard 1 would have asked for a new build once both replicas had said so, or once it heard no other. But the waiting worker reported as a
leader, and neither sent messages nor refused them. The checkpoint that it waited for needs shard 1, if any view does.

**Fix.** A leader says whether it waits for a checkpoint, and then does not count as a replica that may still have the messages.

**Test.** `a_shard_that_has_lost_its_state_expects_no_messages_from_a_worker_that_waits_for_a_checkpoint` in `crates/cluster/src/tests/failover.rs`.

**Cost.** A response between workers has a new field.

**Review.** In the [attack on two shards](bug-found-280-burst-of-ticks-stalls-a-replay.md), up to two workers could save no checkpoint while others were killed and wiped. Workers waited for the other replica's checkpoint 45 times.
The cluster always recovered once the disks took writes again, and every view was right. Recovery while they still refused was left to the test above.
