# An eighth of the day, on separate machines

## The questions

1. Does `whole_day.py` start, load, break and check a cluster on machines that are really apart, and are its readings of each machine's time sound? Network namespaces share one set of CPU and disk counters, so they cannot tell.
   Nine small machines for a few minutes answer this.
2. Does a cluster hold 1.44 billion scans of 120 million live parcels at 400,000 a second, and what do a scan's bytes and cores say about the machines that the whole day needs?
   Two replicas and three copies of the log need about 150 GB of disk, and our own machine has 60 free and no idle core.
3. Does the bulk import keep its pace on a cluster for 1.7 billion rows, where compaction has stopped every earlier load of real journeys? This is asked first, with the earlier forms of state, so that there is time to mend what it shows.

Every run used the `quick` profile and virtual machines with 4 GiB a core and 25 GB of disk. Tunnels carry their network and take their cores. Their hosts withheld up to 60% of a machine's time, and their speeds differ by up to a factor of two.

## The script

The first question's run held 24 million scans at 40,000 a second on eight machines, and every answer was right. Reading the benchmark with the whole day in mind found three things that would have wasted the one try.

| what | how we knew | what was done |
| --- | --- | --- |
| The check was quadratic. Each partition of half a million parcels searched every batch of scans that was sent while they were live. | By counting: 1,831 partitions for each of 12.5 billion scans, which at 1.3 ns is eight hours of CPU. | A thread now finds the places of up to 32 partitions' scans in one pass, and makes only those rows. It makes only the reroutes that it wants, too. |
| The view of all scans was created but never checked. | The earlier entry says so. | It is the fourth of `--late-views`. |
| If the new views did not answer in time, nothing at all was checked. | With 200 million scans they took 86 s, and ended only after the stream. | They then count as one wrong answer, and the rest are checked. |

**The views' size.** With a true eight hours at 150 and at 600 scans a second, `hub_N_overdue` had 108 rows for each scan a second, and `scans_without_manifest` 19. So the day's views have about 52 million rows, and not the 140 million that was feared.
One process on four cores sent a subscriber 51 million such rows, 3.3 GB, in 31 s, and read a view of 17 million in 8 s. No rows were changing meanwhile. A subscriber must be done within the minute of history, so this is within a factor of two of failing.

## The import, with the earlier state

Eight shards of workers with 4 cores imported 771 million rows at 1.43 million a second, and we stopped them there. A round of 108 million rows took 72 s. For 52 s the workers were the limit, at 9.5 µs a row in each replica.
For 20 s they idled, while all lanes staged their first imports at once. Imports have since been staggered, which no run here includes.
The same machines then held 200 million scans at the full rate with right answers, on 29 cores, with a p50, p99 and worst of 418, 835 and 961 ms.

## Three tries with key groups

The build was d7d28c6d, which is the first that has key groups, sweeps and imports together.

| role | machines | cores each |
| --- | --- | --- |
| workers: four shards, `--threads 7` | 8 | 8 |
| gateways | 3 | 4 |
| sequencers | 2 | 6 |
| stores | 7 | 2 |
| etcd | 3 | 1 |
| loader, with four lanes | 1 | 8 |

**The first try ran out of memory.** Workers had `--memory 12GiB`. They imported 1.64 billion rows in 893 s, and compaction kept up. But their state was 10 GB each, or 28 bytes a scan, so they sat at their budget.
Once rows began to expire, one worker spent 26% of its samples in page faults and 11% in `madvise`, and the load fell below the live rate. A replica gave up twice, and disks reached 21 GB. We stopped it before the stream.
We had guessed that cold scans would simply leave memory. They did, but 3.6 GB of key tables cannot, and what an import's steps and the allocator need did not fit beside them.

**The second try lost its compactor.** Workers had 26 GiB. After 234 s one tick was late, and the other sequencer took the lead and the compaction lease. It read for 35 s, and then sent 8 GB in 130 s, which is about all 150 million manifests.
It published no snapshot meanwhile, so imports were held back, and the lanes gave up after two minutes of status 429. The script gave up a second later.
By reading, a new compactor takes every key for known until it has read the table's keys again, and that way divides the whole table into key ranges. **This is not fixed.** For a day's manifests it would stop input for about half an hour.

**The third try** is the second with the standby sequencer killed at the start, so that the lease cannot move, and with 11 minutes of stream. That cluster could not have lost its sequencer.
