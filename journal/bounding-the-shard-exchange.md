# Bounding the exchange between shards

## The problem

A new view with a join off the partition key sends a whole table to other shards at one time. That payload was gathered whole in the sender's collector, encoded
whole, kept in the outbox until the receiver's next checkpoint, reassembled whole at the receiver from each of two replicas, and then handed to the workers as fast as it could be
unpacked. All of that was in memory and outside the budget. The only defence was to suspend the view at 1 GiB.

The outbox also explains a finding of the review. Messages were kept for only 30 s after a replica fell silent, because they took memory. If that replica came back
later and found its peer dead, its checkpoint was useless, and every shard of the cluster was built again from the tables.

## The options

**Stream the rows straight into the receiver's operators, with credit back to the sender.** This needs no disk. But the two replicas of the sender produce a
payload's rows in different orders, so a receiver that has applied half of one replica's rows cannot go on with the other's. Either the rows must be sorted first, which
needs all of them, or a replica's death must roll the receiver back. And the sender has to keep the rows in any case, until the receiver has checkpointed them.

**Store and forward through disk.** A large payload is sent in numbered parts as it is produced. Both ends keep the parts in the same kind of spilling pool as
the workers' queues. The receiver uses a payload only when it has all the parts from one replica, as before. It then feeds the workers one batch at a time, and waits for each to have room. This is what was built.
It leaves the protocol's one invariant alone, and an ordinary tick takes the same path as before, with no acknowledgements.

Its cost is disk. While a table crosses, the sender holds it twice, in the spilled outbox and in a checkpoint, and the receiver holds up to one copy from each replica.

## Keeping messages for an absent replica

With the outbox on disk, messages and the log are now kept for ten minutes for a replica that has not been replaced, and for 30 s once two others report for its shard.
