# An eighth of the day, on separate machines

Three tries failed, and [the fourth](#the-fourth-try) held with every answer right. So did [a quarter](#a-quarter-of-the-day), which is the largest size that has been run, although some of its rows took over a second. The sections are in the order in which they were written.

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

**It held 1,441 million scans at the full rate for six minutes, and then failed. No answer was checked**, since the benchmark checks only at the end. The figures are of the first lane's batches. Cores are those of all nodes but etcd.

| minute | what happened | p50, ms | p99 | worst | worst backlog | cores | compaction's lag, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | | 216 | 358 | 493 | 468 | 24.3 | 9 |
| 2 | | 200 | 352 | 526 | 222 | 23.2 | 5 |
| 3 | A worker was killed and emptied. Snapshots stopped. | 279 | 613 | 769 | 521 | 23.0 | 22 |
| 4 | That worker had copied its state, and started again. | 433 | 1,040 | **1,206** | 542 | 27.7 | 92 |
| 5 | Backlogs were held back. It started again. | 302 | 1,343 | **1,756** | none taken | 29.6 | 144 |
| 6 | Four new views were begun. A backlog's sender gave up. | 923 | 3,662 | **3,857** | none taken | 37.9 | 177 |

State was 29.6 bytes a scan in each replica. A worker reached 17.9 GB of memory and 15.6 GB of disk, and a store 15.0 GB of disk. With an hour of history a backlog is 50 minutes old, and with 26 GiB its pages were not cold.
So the goals of 8 cores, 250 ms and 1 s are all missed, although the first is for one replica in one process.

### Where the time went

This is the third try, from `day_table.py`. It is an eighth of the main job's history at its full rate, which is the largest size that we have run.

| phase | took | the limit | how the limit is counted | half had finished | 90% | the last |
| --- | --- | --- | --- | --- | --- | --- |
| start | 4 s | | | 2 s | 4 s | 4 s |
| load of 1.61 billion rows | 751 s | 240 s | The spike's 4.75 µs a row, in two replicas, on 64 cores. | 802 s | 813 s | 813 s |
| a tick of the calm stream | 264 ms | 15 ms | 40,000 scans at 4.75 µs on a replica's 32 cores, and four round trips of 2 ms. | 264 ms | 323 ms | 323 ms |
| a live row | 208 ms | 65 ms | That, and half a tick of 100 ms. | 208 ms | 355 ms for the slowest 1% | 526 ms |
| the emptied worker | over 247 s | 37 s | Its 11 GB, at the 294 MB a second that one machine was seen to send. | | | It never caught up. |
| the new views | over 47 s | | | | | They had not answered. |

After 751 s the load was within 39 s of the clock, and then followed it until `--load-seconds` had passed. A worker counts as finished once it holds 98% of its final rows. Of eight workers, 90% are all. A live row's p50 and p99 are the means of the first two minutes'.
A tick's time begins at its stamp, so it includes the error between two machines' clocks. It cannot truly exceed a live row's, so that error was at least 60 ms. Its stages were 162 ms in the log, 2 in routing, 30 in tables and 40 in views.

These are shares of the machines' time, in percent, from the kernel's counters. Computing includes our processes' system time. Sending is the time of the tunnels and of interrupts.

| phase | machines | cores of our processes | computing | sending | disk | withheld by the host | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| load | workers | 37.8 | 59 | 4 | 0 | 5 | 32 |
| | gateways | 2.3 | 19 | 9 | 0 | 12 | 60 |
| | stores | 1.2 | 9 | 13 | 1 | 15 | 63 |
| | sequencers | 0.5 | 5 | 3 | 0 | 4 | 88 |
| calm stream | workers | 20.6 | 32 | 4 | 0 | 9 | 55 |
| | gateways | 1.4 | 12 | 10 | 0 | 14 | 64 |
| | stores | 1.3 | 9 | 12 | 2 | 13 | 65 |
| | sequencers | 0.5 | 4 | 3 | 0 | 3 | 90 |
| emptied worker | workers | 25.9 | 40 | 3 | 1 | 14 | 42 |
| new views | workers | 38.4 | 60 | 3 | 1 | 9 | 28 |

- **The load is bound by the workers' CPU**, at 9 µs a row in each replica, which is no better than the earlier state's on other machines. In the first try `GroupKeys::ids_of` had 16% of the samples and `TableStore::read` 8%. Workers wait between rounds and for the slowest shard, and a machine's eighth core has no worker thread.
- **In the calm stream workers mostly wait for the next tick.** A scan costs 26 µs in each replica, which is five times the limit. No function has over 8%. Checkpoints have 11% of the samples, the collector 9% and merges 7%.
- **The last were last because their machines were slower, and not because they had more work.** The last worker's updates were within 2% of the median in every phase, in spite of the hub with 30% of the scans. Its time for each was 1.15 times the median in the calm stream, and 1.51 times during the new views.
  From the third minute on, the hosts withheld 6 to 29% of a worker's time. The emptied worker's host withheld 23%.

### What stopped it

1. **Compaction rewrites all manifests without publishing a snapshot.** From the third minute the sequencer sent 19 GB in 190 s, which is three copies of all 250 million manifests. By reading, the deferred reroutes had made it divide the table into key ranges, in one step. Nothing logs that, so it is inferred.
   Backlogs are held from one minute of lag on, and live rows from five. A day has eight times the manifests, so this would take 25 minutes. The second try met what looks like the same rewrite by another way. **The division must go a few files at a time, between snapshots.**
   The appending of new keys brought this about: they used to fill the room for deferred changes, and so had the table divided while it was small. One cure, which has not been tried, is for `RewritePace::decide` to divide any files of over `MAX_BURST_BYTES` once a thousand changes are deferred.
   The filters' false positives supply those even if nothing is updated. The cost would be many more ranges, each of which gets a small file at every snapshot.
2. **The emptied worker kept starting again.** It gave up its replica after 102 s, 51 s and 81 s, each time to start from a later checkpoint of its twin, and was 54 to 68 s behind when it reported. The policy judges a replica that has only just opened 11 GB. Whether it would have gained if left alone is not known.
3. **New views cost live rows up to 3.9 s**, while their shard had one replica and compaction was busy. These three were not run apart.

## What the whole day seemed to need after the third try

**Do not start it before the first of those is mended, and an eighth has been checked.** An eighth takes 40 minutes and 75 core-hours on the machines above. All runs here took 140 core-hours. The figures below are eight times the third try's, and none has been run.

| role | machines | cores each | `--memory` | why |
| --- | --- | --- | --- | --- |
| workers: 16 shards, `--processes-per-replica 2`, `--threads 5` | 64 | 6 | 20GiB | Each holds 360 million scans, as here. Disk and memory both set this. |
| stores | 44 | 1 | | 840 GB, at 19 GB each. |
| gateways | 6 | 4 | 12GiB | They encode the imports. |
| sequencers | 2 | 8 | 28GiB | They keep the keys of 1.9 billion manifests. |
| etcd | 3 | 1 | | |
| loaders, with four lanes each | 3 | 8 | | One machine sent at most 330 MB a second. |

```sh
whole_day.py day --host HOST --name day-1 --data DIR --results DIR --program deltaflow \
    --loaders HOSTS --gateways HOSTS --sequencers HOSTS --etcd HOSTS --stores HOSTS --workers HOSTS \
    --processes-per-replica 2 --lanes 4 --load-seconds 3600 --stall-seconds 600 --cluster-flags '--threads 5 --memory SIZE'
```

That is 495 cores. The opening 960 million manifests take 18 minutes at the compactor's 0.9 million a second, and the other rows 26 minutes or more, if the workers reach 8 million a second.
With the stream, the cluster is needed for 85 minutes, which is 700 core-hours. The check then takes about 15 minutes on the first loader, going by 0.5 µs a row in the run of 200 million.

These have never been tried at that size:

- While the opening manifests were imported, no snapshot came for 80 to 125 s. With eight times as many, imports will be held back for longer than the 120 s after which the lanes of d7d28c6d give up.
- Replicas of two processes, 44 stores, and several loaders have not been run with this script on separate machines. Two loaders have been, as network namespaces.
- The subscriber must take in 52 million rows while they change.
- The view of all scans read 0.85 million scans a second on each worker of the earlier state, so it may need seven minutes of the fifteen that it has.

## The fourth try

**The question.** With compaction's division, the emptied worker's start and the pieces of a backfill changed, does the same cluster hold an eighth through the backlogs, the hub, an emptied worker and four new views, with its standby sequencer alive and every answer checked?
And of the 162 ms that a tick seemed to spend in the log, how much was the error between clocks? Our own machine lacks both the disk and the idle cores to say. The machines are those of the third try, with one more store, since the stream is longer.

### What was changed first

Compaction now [divides a few files at a time](dividing-a-few-files-at-a-time.md), and an emptied worker [fetches differences before it opens](an-emptied-worker.md). That left the new views.

**Wrong guess.** We looked for a step of a backfill that follows the history, with a build that logged each long step of a worker or of the collector. We found none, while the state was in memory. Sizing a slice follows the slice, and took up to 36 ms on the cluster.
But a slice of a stream in a key group looked up 4,096 keys at once, and gave up to 32,768 rows in one piece, each from a random place in the history. A turn cannot end within a piece, and a tick may wait for one at each of its exchanges.
A piece now has about 2,048 rows. Both builds ran at once, on two shards of one thread with 16 million scans, at a load of 70:

| pieces | steps of the scan and its combiner that took 5 ms of CPU or more | their sum | the new views took | live p99 | worst |
| --- | --- | --- | --- | --- | --- |
| of 4,096 keys | 1,516 | 15.0 s | 14.5 s | 289 ms | 333 ms |
| **of 2,048 rows** | 204 | 2.7 s | 15.7 s | 257 ms | 324 ms |

That is one pair, and **it does not show that this was the cause of the 3.9 s**, which we never saw again. In the third try a replica was missing and compaction was busy too. No cluster has run the old pieces without those.

The benchmark used to end unchecked if a batch was held for two minutes, or if a lookup, a read or a new view failed. A batch now waits for half an hour, all of which counts in its delay, and each of the others counts as a wrong answer.
A run still ends unchecked if its subscription breaks for good, or if the engine is far behind at the end.

### It held

The build was a226e859 with that logging. The load took 961 s, and the stream ran for 14 minutes. **All 604 views, of 7.4 million rows, were right by a read, the 600 by their subscription too, and so were 84,000 lookups.**
The standby sequencer was alive, but never had to take over. The run took 66 core-hours. These figures are of all lanes.

| minute | what happened | p50, ms | p99 | worst | worst backlog | cores |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | | 235 | 535 | 657 | 494 | 23.6 |
| 2 | | 340 | 684 | 911 | 667 | 23.9 |
| 3 | A worker was killed and emptied. | 350 | 630 | 827 | 543 | 21.9 |
| 4 | | 247 | 510 | 703 | 370 | 22.4 |
| 5 | It had fetched its state, and began to open it. | 301 | 541 | 671 | 738 | 24.8 |
| 6 | It caught up. | 266 | 658 | 883 | 579 | 27.7 |
| 7 | | 233 | 460 | 605 | 256 | 22.7 |
| 8 | Four new views were begun. | 484 | 754 | 984 | 989 | 46.1 |
| 9 | | 416 | 742 | 933 | 564 | 39.6 |
| 10 | | 351 | 552 | 673 | 472 | 45.1 |
| 11 | They answered. | 283 | 510 | 640 | 301 | 33.0 |
| 12 | | 249 | 390 | 559 | 445 | 24.3 |
| 13 | | 237 | 345 | 485 | 282 | 23.7 |
| 14 | | 261 | 420 | 563 | 331 | 24.7 |
| all | | 288 | **646** | 984 | 989 | 28.8 |

No live row took a second, but by only 16 ms, in one run. **The goals of 250 ms and of 8 cores are missed**: the workers of one replica took 10.2 cores while calm. State was 29.6 bytes a scan in each replica.
Compaction trailed by at most 11 s in the stream, and by 59 s while the opening manifests were imported. It never divided the manifests, so this run does not test the division.

| phase | took | the limit | how the limit is counted | half had finished | 90% | the last |
| --- | --- | --- | --- | --- | --- | --- |
| start | 5 s | | | 3 s | 5 s | 5 s |
| load of 1.76 billion rows | 961 s | 261 s | The spike's 4.75 µs a row, in two replicas, on 64 cores. | 908 s | 908 s | 908 s |
| a tick of the calm stream | 107 ms | 15 ms | As in the third try. | 107 ms | 252 ms | 252 ms |
| a live row | 288 ms | 65 ms | That, and half a tick. | 288 ms | 646 ms for the slowest 1% | 984 ms |
| the emptied worker | 178 s | 38 s | Its 11.3 GB, at 294 MB a second. | | | |
| the new views | 215 s | 93 s | The 1.2 µs that each of 1.68 billion rows took, on a replica's 22 idle cores. | 214 s | 214 s | 214 s |
| the check | 193 s | | | | | |

| phase | machines | cores of our processes | computing | sending | disk | withheld by the host | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| load | workers | 34.5 | 53 | 3 | 0 | 11 | 32 |
| calm stream | workers | 20.4 | 32 | 4 | 0 | 14 | 50 |
| | gateways | 1.6 | 13 | 9 | 0 | 25 | 53 |
| | stores | 1.3 | 8 | 11 | 1 | 14 | 66 |
| | sequencers | 0.6 | 5 | 5 | 0 | 13 | 77 |
| emptied worker | workers | 21.4 | 33 | 4 | 1 | 13 | 49 |
| new views | workers | 39.4 | 61 | 4 | 0 | 6 | 29 |

- **The 162 ms in the log were very likely the clocks.** On these fresh machines the sequencers' clocks were 42 and 105 ms behind the loader's, and the workers' 1 to 18 ms. Once we had set them in step, a calm tick spent 15 ms in the log, 2 in routing, 32 in tables and 68 in views.
  They drifted again, so that the log's stage read 3 ms 25 minutes later. A live row's delay is taken on one clock, and has no such error.
- **A shorter tick would not reach 250 ms here.** The tick's policy times only the way from a commit to the replicas' reports, and allows a fixed quarter of the freshness for the ways in and out. At a cost of 100 ms it already knows that it cannot keep 250, and leaves ticks 95 ms apart.
  A row had its receipt after 114 ms at the median, and after 283 ms at the p99. The rest is the tick's own time in the slowest shard, and the way out.
- **The calm stream was slower than the third try's**, whose p99 was 355 ms. The hosts withheld more: 25% of the gateways' time against 14%, and 14% of the workers' against 9%. For some seconds they withheld 59% of one gateway and 55% of one worker.
  The last worker had the median's updates, and took 1.08 times as long for each. We take the hosts for the cause, but no run separates them from the build.
- **The emptied worker** fetched 11.3 GB in 79 s, and three differences in 22 s. It then took 63 s to open that and to bring most views up to date, and 10 s for the slowest.
- **During the new views a tick spent 156 ms in views**, against 68. The steps of over 25 ms that remain are mostly the backfills' own, with a mean of 33 ms and a worst of 143 on the two workers that we examined. By their nodes, we take them for the combiner's grouping of partial sums, and the pieces of the manifests.
  Dividing those is the next thing to try. So is reading a slice by pages, since finding and unpacking scattered rows had 23% of the samples.

## A quarter of the day

**The question.** The whole day needs replicas of several processes, twice as many stores and more than one loader, and none of those has run on separate machines at any size. Do 2.88 billion scans of 240 million live parcels hold on 16 workers in replicas of two,
with the smaller state of 6260ab57? Each worker and each store holds about what it did in the fourth try, so whatever grows is a cost of the whole: the compactor, the views' size, and the exchange within a replica.

While it ran we added a second question, since no sequencer had failed in either run. If the leading sequencer is killed two minutes before the end, does the standby keep publishing snapshots while it reads the keys of half a billion manifests?

**It held, and all 604 views and 72,000 lookups were right. But the rows of eight seconds in 720 took over a second, and up to 1,158 ms.** The build had the same logging of long steps, and the run took 113 core-hours.
There were 16 workers of 8 cores in four shards, 14 stores of 2, four gateways and two sequencers of 4, three members of etcd, and two loaders of 8 with four lanes each.

| minute | what happened | p50, ms | p99 | worst | worst backlog | cores |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | | 210 | 353 | 459 | 265 | 26.2 |
| 2 | | 214 | 376 | 559 | 224 | 25.7 |
| 3 | A worker was killed and emptied. | 201 | 336 | 546 | 265 | 24.0 |
| 4 | | 224 | 566 | 767 | 334 | 27.2 |
| 5 | It caught up. | 307 | 528 | 624 | 434 | 33.7 |
| 6 | | 212 | 336 | 543 | 295 | 26.1 |
| 7 | Four new views were begun. | 578 | 950 | **1,112** | **1,043** | 67.3 |
| 8 | | 419 | 743 | 868 | 504 | 52.8 |
| 9 | | 383 | 644 | 750 | 516 | 48.6 |
| 10 | | 343 | 633 | 781 | 544 | 49.3 |
| 11 | The leading sequencer was killed. | 451 | 972 | **1,158** | 455 | 42.5 |
| 12 | The new views answered. | 229 | 500 | 690 | 256 | 29.1 |
| all | | 268 | **811** | 1,158 | 1,043 | 37.7 |

| phase | took | the limit | how the limit is counted | half had finished | 90% | the last |
| --- | --- | --- | --- | --- | --- | --- |
| start | 4 s | | | 2 s | 3 s | 4 s |
| load of 3.31 billion rows | 982 s | 246 s | 4.75 µs a row, in two replicas, on 128 cores. | 988 s | 994 s | 994 s |
| a tick of the calm stream | 76 ms | 11 ms | 40,000 scans at 4.75 µs on a replica's 64 cores, and four round trips of 2 ms. | 76 ms | 91 ms | 91 ms |
| a live row | 268 ms | 61 ms | That, and half a tick. | 268 ms | 811 ms for the slowest 1% | 1,158 ms |
| the emptied worker | 143 s | 31 s | Its 9.1 GB, at 294 MB a second. | | | |
| the new views | 306 s | 76 s | 1.2 µs for each of 3.36 billion rows, on a replica's 53 idle cores. | 301 s | 307 s | 307 s |
| the check | 258 s | | | | | |

The load then followed the clock for two minutes, until `--load-seconds` had passed. A tick's time leaves out most of its stay in the log, since the clocks had drifted again.

| phase | machines | cores of our processes | computing | sending | disk | withheld by the host | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- |
| load | workers | 48.0 | 38 | 4 | 0 | 7 | 52 |
| calm stream | workers | 22.1 | 18 | 3 | 0 | 7 | 73 |
| | gateways | 1.6 | 10 | 10 | 0 | 7 | 73 |
| | stores | 1.8 | 6 | 9 | 1 | 5 | 79 |
| | sequencers | 0.5 | 7 | 5 | 0 | 5 | 83 |
| emptied worker | workers | 25.4 | 20 | 4 | 0 | 9 | 67 |
| new views | workers | 47.9 | 37 | 3 | 0 | 7 | 52 |

- **Twice the history cost a tenth more CPU**, on twice the workers and another build. State was 22.0 bytes a scan in each replica, against 29.6, and a worker's memory reached 12.9 GB, against 19.1.
- **The calm stream was fresher than the eighth's**, on hosts that withheld half as much or less. No worker stood out: the last had the median's updates and the median's time for each.
- **The load took 3.4 million rows a second**, and its workers waited for half of the time. So their CPU is no longer its limit. We did not find what is.
- **The emptied worker's partner fetched its whole share again**, 8.7 GB, although its own disk was intact, and kept its old checkpoint meanwhile. Its disk reached 20.2 GB, where no other passed 13.1.
- **The standby led 0.3 s after the kill**, and no row of the next four seconds took 700 ms. It began to read the keys of 480 million manifests 6 s later, and compaction trailed by at most 20 s. We did not see it finish reading.
  The worst row came 18 s after the kill, while a new view was still being backfilled, and we do not know which of the two it was due to.

## What stops the next size

Nothing failed outright, so these are the things that grew.

1. **A backfill costs live rows too much.** Ticks spent 167 ms in views during the new views, against 42. Six of the eight bad seconds came together, 8 s after the views were created, when all the backfills ran at once.
   The pacing reacts only once a replica trails by 500 ms, which leaves too little of the second when a row's way in and out takes 200. It should follow the freshness, and the combiner's steps should be divided. Neither has been tried.
2. **The p99 of 250 ms was never met on these machines**, whose best minute had 336. A row has its receipt only after 108 ms.
3. **The opening import of manifests put compaction 59 s behind at an eighth, and 103 s at a quarter.** At a day that would be about seven minutes, and input is held back long before.
4. **Compaction has not divided a table of this size.** Deferred changes were under 2% of the manifests. A run of hours would come to it.
5. **Nothing was cold.** Every worker's state fitted in memory, and a backlog was at most two hours old.

[The page on sizing](../docs/operations/sizing.md#marrows-eight-hours) has the machines that follow for a day. They replace those that were worked out after the third try.
