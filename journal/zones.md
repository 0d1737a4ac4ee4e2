# Zones

## The problem

The cluster did not know which machines fail together. Six machines were put in three zones, as network namespaces, and one zone was cut off while 180 single rows went to a gateway outside it. Five of
seven layouts had an outage. Nodes went to machines in the order of `--machines`, so a zone could hold both gateways or two etcd nodes. With four stores, half of all blobs had two copies in one
zone. And sides were made of machines, so each replica could have a process in the lost zone.

## What was chosen

**A zone belongs to a host.** A table from zones to hosts leaves addresses alone, which the log compares as text, and a new node on a known machine needs nothing more. A suffix on each address, such as
`@a`, would have let one machine be in two zones.

**The log records only the stores' zones.** Every node must agree on where a blob goes, so that changes through the layout, by [the steps that already add a store](changing-stores.md). Those never assumed
that an assignment keeps any of its stores. Workers read their zones from the file, since a wrong placement of replicas costs only time. So `cluster status` also asks each worker whether its file has the zones.
A layout without zones keeps its hash, which is in the id that nodes greet each other with.

**A blob goes to the first store of each zone, in its rendezvous order.** Without zones that is the old choice exactly. The cost is that a zone's only store takes every blob. Two copies in one zone
would spread the load better, but a write needs two of three, so that is the outage itself.

**Each zone is a side, and any two sides hold the replicas.** Choosing two fixed zones for each shard would have needed no change to membership, but would have left the third zone's spares useless in
the one failure that they are for. One predicate, `Slots::has_room`, now says whether a side wants a replica, and means what it did with two sides. With three, every side would start a replica at once,
so an idle worker counts the earlier sides that are about to.

**One function judges a zone.** `shortfall_without` is given the nodes that are well. With all of them it is the configuration's check, and with those that have caught up it is the status. A store's check
fails while any store is down, and a worker's while its shard lacks a replica, so the status errs towards no.

**The chart pins pods by their volumes.** A StatefulSet for each zone, or each node, would pin them directly. But Kubernetes updates different StatefulSets at once, which would restart all three witnesses together,
and the pods' names would change, which the layout forbids. Topology constraints spread pods but cannot say which is where. The chart has still never run on Kubernetes.

**`set-zones` moves only witnesses.** Replacing the workers in the same command was considered. On several machines one command can run ahead, and the others can follow a change of pools but not
one of witnesses on top of it. So it refuses, and `reshard` takes the same flags.

## Results

The same script was run with `--zone`, once for each layout, on a development build and four cores of a machine with a load average near 150. So the times are upper bounds. These runs came before the two
corrections below, and only the fifth had spares in a third zone.

| order | stores | workers | without zones | with zones: worst row, ms |
| --- | --- | --- | --- | --- |
| grouped, zones 0, 1 and 2 | 3 | three shards | an outage each time | 291, 663 and 570 |
| interleaved | 4 | three shards | 48% of rows failed | 341 |
| interleaved | 3 | replicas of two | views rebuilt | 223 |
| either | 5 to 9 | one shard | not run | 191, 293, 243, 247 and 433 |

In all ten, all 180 rows were acknowledged at the first attempt, the view counted 180, and nothing was rebuilt. The two runs over 500 ms shared their cores with a second cluster.
That one began in the grouped order with five stores, and gained zones under load by the manual's steps. It then lost each zone in turn, with no failed batch and a worst wait of 335 ms.

The ten were run again after the corrections, with a later engine and a load average near 30. All were right again. In the table's order, the worst rows took 169, 112, 109, 241, 188, 216, 148, 252, 110 and 108 ms.
The script sends only 20 rows a second, and nothing has been timed at the full rate.

## What went wrong

- The first `has_room` was given only the replicas on the worker's own side, as the old count had been. Spares in the third zone formed a replica, found it surplus, and formed it again, 1,000 times in three
  minutes. The simulation passed, since it looks once a second for two replicas. The drawn stories in `membership_tests.rs` caught it, since they must settle.
- Giving each worker to the emptiest zone put 3, 2 and 1 workers of three shards in the zones. The last shard found that the emptiest was its own. Ties now rotate with the shard.
- The fault suite's `lose-zone` ran twice, with no wrong answer among 43,000 and no rebuild. Both runs failed in the last step, which must compute every view by a one-off query within 120 s. The load average was 170
  to 350, and those queries took 3 to 11 s or more. A cluster of two shards without zones answered none of 63 in time on the same cores.
  A third run, with the same seed and limits, a later engine and a load average of 37, passed in 67 s. It depends on spare CPU, so it is in the full campaign and not in CI.

## Left open

- A reader whose own zone's store is paused or cut off waits for the hedge, 25 ms, on every read. Without zones it did so on a third of them. Remembering which store was slow would cure both.
- A replica is not formed again in its twin's zone, however long the outage lasts, and one that has moved is not moved back.
- Old copies stay on stores that no longer own them until the log deletes the file.
