# One hash for shards and workers, and where it goes in state

**Problem.** State must be saved, tidied and moved in units smaller than a shard, and no such unit existed. A shard was chosen by the top 16 bits of a remixed
hash of the key, a worker by the low 16 bits of the hash itself, and runs were sorted by a rank that follows neither. So no range described what one worker held.
Two things could not change: the log's segments are cut by the shards' slots, and its slices of backfills are bounded by ranks.

**How we knew.** By reading `route.rs` and `rank.rs`. The figures below are counts from a short script with the engine's hash and rank functions, over 8 million serial keys.
Nothing was timed. The tests in `crates/ir/src/partition.rs` check the balance of the real code.

## Choosing a worker

Each cell is the busiest worker's number of keys, over the mean.

| shards × workers | 1 × 7 | 2 × 2 | 10 × 8 | 16 × 4 | 64 × 32 | what a worker holds |
| --- | --- | --- | --- | --- | --- | --- |
| other bits of the hash, as before | 1.002 | 1.001 | 1.009 | 1.006 | 1.051 | a share of every slot |
| the slot, divided among workers as it is among shards | 1.001 | 2.001 | 8.017 | 4.011 | 32.167 | all of its shard, or nothing |
| 1,024 fixed partitions, dealt to workers in turn | 1.006 | 1.001 | 1.023 | 1.005 | 2.073 | many short ranges |
| **the slot's position within its shard's range** | 1.001 | 1.001 | 1.009 | 1.005 | 1.053 | **one range** |

The last is as even as the old rule. Its price is that whoever routes to workers must know how many shards the tier has, as a gateway does for a lookup.
Rows that every shard has, and partial sums, cover all slots. The rule wraps once for each shard, so they are spread evenly too, and still meet the partitioned rows of their key.

Indexes lose nothing. Of 20 million pairs of small integers, one worker of 80 gets about 250,000. Under the old rule 7 of them shared a rank, and now 5 do.
The fullest of 64 hash buckets had 1.044 times the mean, and now has 1.045. A slot depends on all the bits of the hash, so fixing it fixes none of them.

**A trap.** A hot key's rows are scattered by a hash of the whole row, first over shards and then over workers. If both steps took that hash's slot, the rows that reach one shard would
agree in it, and most would go to one worker again. So the second step keeps its own bits. It places no key, and so is no part of a partition.

## The order of state

The first plan was to put the slot in front of each rank, so that any partition is one stretch of every run. This table counts the pages of one worker, of 978, that hold its newest 5,000 serial keys.

| stretches in a worker | 1 | 4 | 16 | 64 | 16,384, one for each slot |
| --- | --- | --- | --- | --- | --- |
| pages | 3 | 7 | 16 | 65 | 972 |

That would undo [keys in order](keys-in-order.md): every page would be in use, and every merge would rewrite it. It would also break three things that rest on ranks.
A key of one word is not stored beside its rank, a lookup reads a range of such keys, and a schedule is in order of time. And the slices in old logs would name other rows.

**Choice.**
- A key has one slot, which is the one that chose its shard in every release. A `Partition` is a range of slots. Shards divide the slots evenly, and workers divide their shard's range.
- **A partition's rows are contiguous because it has structures of its own, and not because of a prefix.** Today each worker's state is one partition. A worker that needs smaller units
  splits its range, and keeps a table or a list of runs for each part. Locality then costs about a page for each part, as the table shows, and parts can be as few as their size allows.
- Within a partition, runs stay in order of rank. A structure that is in hash order anyway, such as the index of a key table, should take the slot as its leading bits, so that a split is a cut.
- `SliceBound` keeps its meaning, so a stored log with a backfill in progress is read as before.

Look again if a tier has more than about 2,000 workers in all, since each then has under 32 slots.
