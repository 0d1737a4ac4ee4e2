# Resharding builds a second pool of workers beside the first

**Problem.** The number of shards was fixed for a cluster's life. A shard can use 32 workers at most, so a cluster that outgrew its shards had to be
restored from a backup into a new one, with an outage as long as computing every view. We want to change the number, up and down, with no row over a
second late and no gap for subscribers, and a failure at any moment must lose nothing.

## Options

These were weighed, and only the chosen one was built.

| option | what it costs | |
| --- | --- | --- |
| Rows map to a fixed number of virtual partitions, and live shards hand partitions to each other at a tick that the log names. | Only the tables and some indexes are keyed by a partition. Partial sums, `DISTINCT` counts and top-k candidates are kept for each shard, and have forgotten which rows they came from ([sharding a plan](sharding-a-plan.md)). Keeping them for each partition multiplies that state, and each tick's fixed cost, by the partitions in a shard. A plan's exchanges depend on the number of shards. The outboxes, and both replicas of giver and taker, must agree on the moment, through crashes. | not built |
| A second pool starts from the old shards' checkpoints, filtered by partition. | The same state cannot be divided, so those operators and all that follow them are computed again anyway. It needs checkpoints of all shards at one tick, which we [do not take](sharding-a-plan.md#restarting), and one format of state in both pools. | not built |
| A second pool starts from the log's snapshot, catches up, and takes over (chosen). | Room for both pools for a while. Every view is computed again, in time that grows with the rows held. | |

The chosen way has no state to hand over and no moment to agree on. The serving pool is not touched until it is stopped, so a failure or an
abandoned change costs only the new pool's work. It uses the path that a cluster already takes when a shard has lost every checkpoint, which the fault suite
covers. And the two pools share nothing but the log and the feeds' format, so a release with another format of state can take over in the same way.

**So there are no virtual partitions.** Nothing that we built would read them. A row's shard is still its hash scaled to the number of leaves.

## Taking over

| option | what it costs | |
| --- | --- | --- |
| Gateways switch feeds at a time that the log names. | The new pool may fail just then, so the switch needs a way back. Subscriptions must move from one set of views to another. | not built |
| Both pools write into the same views in each gateway (chosen). | A gateway decodes each change four times in place of twice, once the new pool has caught up. | |

A view in a gateway already took each time from the first of two replicas, and compared the other's checksum with it. With four it needs no
switch at all, and the new pool's answers are checked against the old pool's for as long as both run. If they ever differ the view is stopped, as when two
replicas differ.

The log still names one pool as serving, in the layout of each tick. That pool alone holds back input, suspends views and is sent ad-hoc queries. A pool that
is catching up looks just like one whose views have run away, and must not act on that. Each pool also has its own *build* in the catalog, so that starting from the
tables restarts no other pool. Nothing about answers depends on when a node learns which pool serves.

A standby replica counts as caught up only when all its views are within half a second of the log. The usual test lets a replica through after two
minutes with views still backfilling, which is right for a restart and wrong here.

## Measured

The first run was on virtual machines, with `deltaflow bench --rate 400000 --hold 100000000 --steady --seconds 480`, so 103 million scans were held and expired as fast as
they came. Two shards of 4 threads had two machines of 8 cores, and used 13 cores with the other roles. The standby pool of five shards had two more such machines, and 4 GiB for each worker.

| seconds after the command | the standby pool's first replicas |
| --- | --- |
| 15 | had loaded the tables |
| 90 | had computed every view, and were 94 s behind the log |
| 165 | were 24 s behind, except for one shard whose slowest view was 111 s behind |
| 225 to 330 | stayed 4 to 19 s behind, once the second replicas were running too and one of the machines was measured at 6% idle |

**So that pool never took over.** It was too small, and we abandoned the change by destroying its machines. A store was then replaced, which took 48 s for 27,729 files, and an
etcd node was moved, which took 1 s.

| minute | what happened | p50, p99 and worst of live rows, ms |
| --- | --- | --- |
| 1 | the standby pool loads and computes | 384, 647, 763 |
| 2 to 6 | it catches up, and then cannot | at most 402, 789, 959 |
| 7 | it is destroyed, and the new store begins to copy | 341, 564, 662 |
| 8 | the store and the etcd node are replaced | 321, 623, 712 |

No row took a second, and all 600 views were right.

The second run had the same load for 660 s, and gave each worker a machine of its own. It began with two shards on machines of 6 cores. The machines' tunnels and agents took about 0.4 cores of each.

| standby pool, and the cores of its first replicas' machines | every view computed | then | p99 and worst of live rows, ms |
| --- | --- | --- | --- |
| 5 shards, 5 × 3 cores | after 180 s, 233 s behind | fell further behind, by 0.7 s a second, and was abandoned | at most 454 and 700 |
| 5 shards, 5 × 8 cores | after 60 s, 97 s behind | gained 3.5 s a second, and **took over 114 s after the command** | at most 456 and 527, and afterwards 163 and 229 |
| 3 shards, 3 × 6 cores | after 80 s, 122 s behind | gained at most 0.6 s a second, and was still 110 to 128 s behind when the load ended 90 s later | at most 163 and 229 |

No row took over 700 ms, and all 600 views were right. **So 2 shards became 5 at this size, but 5 did not become 3 within the run.**

**Wrong guesses.**

- We sized the new pool like the old one. But the old one was near its limit, and a pool that serves has a relief that a standby lacks: when it lags, ticks come less often.
- A second replica started from the first's earliest checkpoint, 106 s behind, and replayed all that again on the same machines. It now waits until the first has caught up.
  In the second run the second replicas took 25 s.
- We thought that views catch up slowly because the tables run far ahead of them, and tried keeping a standby replica within 2.5 s of its slowest view. On 3 × 8 cores, with 24 million scans held, it gained
  1.4 s a second, which is about what the runs above predict without it. It then stayed 1 to 2 s behind once the second replicas shared its machines, so we left it out.

**A standby pool therefore needs far more cores than serving does.** The serving pool used about 8 cores for each replica. With 18 the standby barely gained, and with 40 it gained quickly. We have not found
where that time goes. A pool that is begun again within a minute of being abandoned also starts from the abandoned pool's snapshot, and so further behind than it need be.

**Look again** when computing every view takes too long to wait for. Loading the new pool's tables and partitioned indexes from the old checkpoints would
shorten it, and would change nothing about taking over.
