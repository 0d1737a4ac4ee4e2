# The bytes of a key group

## The problem

The long job took 29.4 bytes of state for each scan, against a goal of 20, and about 22 of them were in the [key group](key-group.md). Most of those cannot leave memory.

## The account

These runs are the long job at an eighth of its rate and history, which has the same plan. They used the `quick` profile and two workers, on a shared machine at a load of 70 to 120.

```sh
deltaflow bench --barcodes --hold 24000000 --steady --live-parcels 2000000 --rate 50000 --seconds 62 --replan busiest --lookups 100
```

**Wrong guess.** We expected a key for every twelve scans. There is one for every 5.8, since the parcels that were under way when the history began are held too. So a byte for a key is 0.17 for a scan.

A temporary build logged the size of each array every 3 s. The second column is the mean of those readings over about 45 s. The first is arithmetic from the former layouts, except for the counts, which the metrics give.
The last is what the generator's values need, by arithmetic.

| bytes for a scan | before | after | entropy |
| --- | --- | --- | --- |
| the scans' packed rows, with those that have expired and the pages' dictionaries | 7.06 | 7.06 | 5.9 |
| their pages' indexes | 1.4 | **0.68** | 0.4 |
| their pages' headers | 0.23 | 0.23 | |
| the oldest slab, sorted by time, and new rows | 0.72 | 0.72 | |
| the group's index | 1.46 | 1.46 | |
| barcodes | 2.1 | **1.40** | 1.29 |
| holders, counts of rows, sets of ids and bounds on ages | 0.63 | 0.63 | |
| manifests' slots: 14, 13, 2, 15, 17 and 39 bits | 3.0 | **2.31** | 1.0 |
| latest scans' slots: 16, 9, 3 and 28 bits | 2.1 | **1.38** | 1.0 |
| undo logs and rescued rows | 0.2 | 0.23 | |
| keys that have changed since the last checkpoint | 0.46 | 0.46 | |
| the `DISTINCT`'s counts | 3.5 | **1.62** | 0.7 |
| **all** | **22.9** | **18.2** | |

## What each change gains alone

Each changes other arrays, so the gains add up.

| change | bytes for a scan |
| --- | --- |
| **The counts are packed to the bit.** An entry had 22 bits of code, 4 of id and 6 of count. Entries are now in the order of their ids, and each list of 32 ids chooses its widths. Its size is rounded as the allocator rounds it, so that room is now counted. | 1.9 |
| **Slots have no link to the undo log.** That was four bytes for each key in each table, although only the keys of the last second or so have entries. | 1.4 |
| **A page of dense ids marks the rows at which they begin.** It had nine bits for each id, where most ids have one row in a slab. | 0.7 |
| **Short keys are spelled in the group's own alphabet.** A barcode took 12 bytes, since only the bits that all keys agree in at either end of a word were left out. It takes 8. | 0.7 |

A single reading of the metrics also depends on where the checkpoints and the slabs are in their cycles. The group's four operators had 22.5 to 23.9 bytes in four runs before, and 17.7, 19.3 and 17.9 after. The goal for the group was 15, and is missed.

## What it costs

The builds ran at the same time as each other, at a load of 80 in the first round and of 200 to 260 in the others. All answers were right. Operators that had not changed differ by up to 13% between two such runs.
The third build also prefetched the links, from a hash table of our own.

| round | build | state, bytes a scan | cores in the stream | the group's four operators, µs a scan | workers' CPU for the load, µs a row |
| --- | --- | --- | --- | --- | --- |
| 1 | before | 29.9 | 1.32 | 4.05 | |
| | after | 27.2 | 1.40 | 4.29 | |
| 2 | before | 30.8 | 1.15 | 4.95 | 4.0 |
| | prefetched | 25.7 | 1.15 | 5.71 | 4.6 |
| 3 | before | 31.9 | 1.21 | 4.96 | 4.8 |
| | after | 25.7 | 1.23 | 5.17 | 5.0 |
| | prefetched | 25.9 | 1.18 | 4.98 | 5.4 |

**So it is not free.** The top 1 of the latest scans takes about 0.25 µs more for a scan, and the `DISTINCT` about 0.2 less. The four together take about 5% more, which is 1% of the process. The load's workers took 10 to 12% more in all, partly since a slower load has more rows to send.

Looking up links had 4% of the samples in a large import, so we tried to prefetch them. These runs showed no gain from that, and it was left out. It is `experiments/prefetched-links.patch`, whose tables grow by a smaller factor than those that were measured. Its unit tests were never run.

## Options that were not taken

None of these was built, so their figures are arithmetic.

| option | gain | why not |
| --- | --- | --- |
| Derive the `DISTINCT` from the key's rows | 1.6 | That is the search of every slab which the counts replaced, at five times their CPU. |
| Store a promise as its distance from the booking, and that in a dictionary | 0.7 | One in 30 is random, so it needs exceptions in every slot's reader. |
| Code hubs by their frequency | 0.4 | Rows would no longer have one width, and a lookup reads one row of a page. |
| Put an id and its tag in one word of the index | 0.3 | The tag would shrink as a group grows, and be of little use from 100 million keys on. |
| Pack the keys that have changed | 0.3 | It costs CPU at every write, and those bytes follow the rate, not the history. |
| Fill the index further | 0.1 to 0.2 | Each key would be hashed five times while a table grows, in place of three. |

## What else is resident

The same run had 2.0 GB resident for 0.61 of state. mimalloc's heap profiler, which `MIMALLOC_PROFILE=p.heap` turns on in any build, found 1.03 GB of live blocks.

| what | GB |
| --- | --- |
| state | 0.61 |
| the views' last minute of changes | 0.19 |
| other live blocks: batches on their way, merges in progress, the catalog | 0.23 |
| not live: the allocator's rounding and free space, the program and stacks | 0.97 |

So the other half is not state that goes uncounted. Most of it is [the allocator's](where-the-memory-goes.md), which is not asked to give small ranges back while the budget is far away.

## In little memory

We ran half of the long job's history in half of 6 GiB: `--hold 96000000 --live-parcels 8000000 --rate 100000`, with `--memory 3GiB` and six workers. The machine's load was 50 to 140.

**It never reached its stream.** The import slowed from 500,000 rows a second to 160,000. After 500 s the process had been a twentieth over its budget for five seconds, so two views were [suspended](when-a-view-is-suspended.md), and the benchmark gave up.
The kernel had 25% of the samples, mostly for page faults and for giving memory back. A second run, of four minutes, had about 3.05 GB resident and 2.2 live. These are two readings of its profile, in round figures.

| what | GB |
| --- | --- |
| keys, slots and counts | 0.5 |
| undo logs, their links, and changed keys | 0.3 to 0.5 |
| checkpoints' images of key tables and of keys | 0.1 to 0.2 |
| the pages that were left in memory, and the rows that operators, exchanges and the collector had in hand | 1.1 to 1.2 |
| not live | 0.85 |

The cause is the import, and not the history: its working memory is larger than all that cannot spill, and it comes and goes in seconds, so the allocator gives it back and faults it in again.
The undo log of the latest scans reached 86 MB on a worker whose slots took 18. By reading, that is because the joins that read it trail the table by many steps of an import.

We changed no policy. Giving memory back later would spare the faults, but the process was already over its budget. These would help, and none was tried:

- An import's steps could wait for the slowest reader of their table, once pages are being evicted.
- The older chunks of a long undo log could be packed as slots are. An entry of the latest scans would take 29 bytes in place of 68.

**The long job in 6 GiB has still not been run at its full size.** This run had twice its share of every fixed cost, so it does not show that that one fails.
