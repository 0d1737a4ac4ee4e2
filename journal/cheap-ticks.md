# What a tick costs besides its rows

**Problem.** About half of the dataflow's CPU followed the number of ticks and workers, and not the number of rows. Marrow at 4,000 scans a second took 0.15 cores on one
worker and 0.84 on twelve.

**How we knew.** `operators --workers 12 --tick-ms 50`, in the `quick` profile, from `22b5ea65`. The twelve threads shared four cores of a machine whose load average was 80 to
200, so single runs vary by a third. Where two figures are compared below, the two programs ran at once on the same cores, unless the row says otherwise. All checksums agreed.

**The cause is cache misses.** We expected wake-ups, but once those were fewer the kernel had 3% of the profile. Between two ticks a worker's rows push all of its bookkeeping out
of the cache, and a miss takes 100 to 300 ns here. A visit that only passed a frontier on touched five lines and took 0.45 µs. A step touched about twenty, besides its
operator's, and made fifteen allocations. So the floor is set by the lines that a tick touches, and each change below touches fewer.

## The changes, each by itself

| change | measured on | before | after |
| --- | --- | --- | --- |
| A board of frontiers for each process, commands and events that bypass the first worker, and a short visit for an idle operator (in turn, not at once) | 100 scans a second | 0.42 cores | 0.30 |
| | 4,000 | 0.84 | 0.73 |
| | 400,000 | 3.54 | 2.97 |
| Maps run within their writer's turn | 4,000 | 0.80 | 0.67 |
| So do senders and sinks | 4,000 | 0.67 | 0.61 |
| Operators without input rest in the run queue | 100, share of the profile that moves frontiers | 23% | 10% |
| The workers divide a heavy tick's batches | not timed by itself: it needs more free cores than we had | | |
| [Light groupings run on a third of the workers](light-groupings.md) | 4,000 | 1.00 | 0.81 |

These are the figures at `fb439ccc`, which also has key tables, slabs, sums in place and the allocator's cache. The goals were 1.3 times the CPU of one worker at any rate, and an
empty tick well under 1 ms. Only the first was met, and only at the full rate.

| load | one worker | twelve | twelve at `22b5ea65` |
| --- | --- | --- | --- |
| 400,000 scans a second, at once | 2.45 cores | 3.19 | 4.63 |
| 4,000, in turn | 0.12 | 0.68 | 0.84, an hour before |
| `--empty-ticks`, with the collector, in turn | 0.5 ms a tick | 4.3 ms | not measured |

## Progress

| option | why or why not |
| --- | --- |
| Each worker tells each peer of each frontier, as before | Every sweep woke eleven threads, and each of those swept and woke eleven more. |
| One frontier for each round of exchange, with a list of what lags | Fewer bytes, but as many messages and wake-ups, and two ways for a frontier to move. |
| **A board in shared memory, where the last worker to pass a time tells the readers** | Chosen. A worker is woken once for each round. Each exchange keeps its own frontier, so nothing changes for a view that lags. |
| The board also carries frontiers through the workers that got no rows | Not built. It would save the later rounds' wake-ups of an empty tick, but needs a second frontier for every operator. |

Between the processes of one replica each worker still sends its own frontiers, since only the messages of one sender keep their order there.

**A wrong answer on the way.** An operator first came to rest as soon as its frontier had passed its last step. But in a leap of the clock a sink holds partial sums for the tick
that ends the leap, which is later than their step. The oracle found that in four of twenty seeds. An operator now says if it `awaits_frontier`.

## Pipelines

| option | why or why not |
| --- | --- |
| `compile` fuses a chain of stateless nodes into its reader | Views come one at a time. The second reader of a map would have to split a running chain, or evaluate the map again. Metering, containment and the way out for a costly branch would each need a second form. |
| **A writer calls its idle, stateless readers for each piece** | Chosen. Every node is still a task with its own meter, so the decision is made anew for each piece and needs no plan. |

A sender that took every piece at once would sum and partition 500 rows at a time in a wide tick, so it takes only a light chunk that is the first of its sweep.

## What we learned besides

- **Evaluating a map and its failures once gained nothing as built** (`5323d211`), and was taken out. The node of failures was to skip a chunk in which its map had just found none.
  A count showed that it never did: it sought the map by id, but the planner leaves the columns that cannot fail out of its copy. Pairing the two in `compile` would save up to
  2% on the independent workloads.
- The first line of the profile was the allocator, at 16%. It reuses a freed block only after the rest of its page, so each temporary was a miss. A cache of freed blocks for
  each thread took 2.91 cores to 2.60 at 400,000 scans a second, on separate cores. It became `crates/allocator`.
- The counters of work are not what slowed the engine. `WorkAccount::charge` has 0.2% of the profile at 400,000 scans a second, and 0.7% at 4,000. `count` is inlined, and runs once for a chunk.
- Cutting a chunk among twelve workers and joining the parts is under 2% of the profile at 400,000 scans a second, so we did not give small chunks a format of their own.

## What is left

An empty tick still wakes every worker for each of about eight rounds, steps every table and temporal filter, and reports each of 600 views. And an operator that is
partitioned by parcel still takes a step on every worker. Only a number of partitions that follows the load would bring a light load on twelve workers near that on one.
