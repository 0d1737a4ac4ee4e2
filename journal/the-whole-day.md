# Rehearsing the whole day

`bench/scripts/whole_day.py` ran Marrow's 600 views on separate virtual machines, with barcodes and a history that expires at 400,000 scans a second.

## An eighth of the day

```sh
whole_day.py day --hosts HOSTS --index I --name NAME --data DIR --results DIR --scans 1440000000 --seconds 660 \
    --stores 7 --gateways 3 --load-seconds 470 --cluster-flags '--memory 4GiB --threads 4'
```

This was one run, of a build with [arrangements that expire their own rows](self-expiring-arrangements.md) and the compaction fix below. Twenty machines of 4 cores each ran one worker, in ten shards. Seven machines with 25 cores
between them ran the other roles, and one of 4 cores made the load. The machines were joined by tunnels that take their cores, their speeds differ by up to a factor of two, and each had 23 GB of disk.
The busiest route changed region every 20 s. Cores and memory are those of all nodes but etcd, and 1,442 to 1,444 million scans were held throughout.

| minute | what happened | p50, ms | p99 | worst | cores | resident, GB | read, MB/s | written, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | | 251 | 391 | 463 | 45.1 | 86 | 224 | 1,053 |
| 2 | | 265 | 397 | 497 | 47.3 | 86 | 366 | 1,259 |
| 3 | A worker was killed and emptied. | 262 | 427 | 535 | 44.4 | 83 | 423 | 1,075 |
| 4 | | 265 | 432 | 559 | 45.5 | 87 | 352 | 1,091 |
| 5 | | 262 | 404 | 580 | 45.8 | 87 | 313 | 1,103 |
| 6 | Three new views were begun, and answered after 117 s. | 346 | 1,568 | **1,762** | 51.5 | 85 | 616 | 824 |
| 7 | A store was killed and emptied, and caught up in 49 s. | 280 | 1,122 | **1,380** | 45.4 | 88 | 601 | 1,243 |
| 8 | | 277 | 475 | 621 | 44.8 | 84 | 484 | 1,166 |
| 9 | The worker caught up, after 376 s. A view of all scans was begun, and answered after 134 s. | 255 | 755 | 960 | 46.1 | 86 | 202 | 877 |
| 10 | | 411 | 1,045 | **1,168** | 44.1 | 83 | 669 | 1,017 |
| 11 | | 525 | 1,190 | **1,434** | 44.9 | 84 | 943 | 1,266 |

The answers of 603 views were right, and so were 13,200 lookups, whose p50, p99 and worst were 14, 83 and 256 ms. The check took 233 s on 4 cores. It does not cover the view of all scans.
State was 72 bytes a scan in each replica, and a worker's disk held 12.3 GB, or 14 during a backfill. The stores held 74 GB between them. With the load, the machines were held for 55 core-hours.

**The goals of 250 ms, 1 s and 32 cores are all missed.** The workers took 42.5 cores, of which 30 were in operators, and the other roles took 4. That is 53 µs for a scan in each replica, where one process takes about 39.
No operator had more than a tenth of the time, and no function more than 7%, which was the allocator's. A thread has only 500 scans in a tick.

**Where a row's time goes.** A receipt took 77 ms at the median. We also subscribed to seven views singly. In minute 1, `hub_5_overdue` was complete 120 ms after the tick's time, four others after 155 ms, and
`national_totals` and `delayed_routes` after 177. We take those steps for rounds of exchange between shards, each of which waits for the slowest of ten. While views were backfilled, the p99 of every one of the seven rose two to four times, and
the sequencer spaced ticks 127 ms apart in the last minute. The busiest machines were three quarters busy before that.

**The load** ran at 2.9 million rows a second, 2.5 once state had outgrown memory, and 1.3 once rows were expiring, since we had guessed too low a `--load-seconds`. It took 860 s for 1.74 billion rows.
With four gateways, a shorter load ran at 3.3 million. Until expiry began, a row cost the workers 18 µs for both replicas, and their machines were 70% busy on average and 83% at most. So a deeper
[backlog window](backlogs-are-paced-by-the-replicas.md) could gain a fifth at best, and we left it. Compaction kept up on 1.6 cores and 4.9 GB.

## An eighth of the day, with long journeys

**The question.** Do key tables and slabs hold 1.44 billion scans at the full rate when each of 120 million parcels is scanned throughout the hour, and on how many cores? One machine cannot
tell us: the state and the log need about 100 GB of disk, and ours has 80. The disks of the machines that we can borrow have 23 GB free, so six shards are the fewest that fit.

## Compaction never finished

**Problem.** In a first load of 240 million scans, the stores' disks went on growing by 200 MB a second after the load had ended. Three minutes in, no snapshot had been published, and
the compaction lease was in its sixth epoch.

**Cause.** Only the holder's own ticks renewed the lease. Compaction kept its sequencer busy, a tick came late, and the standby took the lead. Three seconds later it took the lease too, threw
the unfinished snapshot away, and became the busy one. Each loss doubled the lease, so one would have lasted in the end, but publishing a snapshot reset that. A new holder must also read
all of `manifests` to [build its filters](upserts-in-no-order.md).

| option | what it costs |
| --- | --- |
| A longer lease | A dead holder stops compaction for that long, and a sequencer that loses the lead still loses its work. |
| The holder takes the lead back to renew | The busy sequencer leads, and a holder that cannot hear one gateway delays that gateway's rows again and again. |
| The holder writes one tick, and the lead stays where it was (chosen) | One more tick every 1.5 s. Every sequencer can tell such a tick from the log, so no format changes. |

A tick that publishes a snapshot now leaves the lead alone too. So once a tick has been late, one sequencer leads and the other compacts.
In the rehearsal the lead then moved once in 26 minutes. The lease still moved, at least once and with no change of leader. We think that the holder lost every race for 1.5 s.

## A replaced worker never caught up

**Problem.** The emptied worker copied 10 GB in a minute. Four minutes later one of its views was 265 s behind, it had taken no checkpoint, and 12 GB of scratch files had filled its disk, so it resigned.
Its second attempt had only the difference to copy, started 26 s behind, and caught up.

**Cause.** In a replay another tick is always at hand, and cheap operators run first. So the tables ran ahead, the views seemed stuck and were [left behind](which-views-input-waits-for.md), and from then on nothing
held the tables back. Checkpoints wait for the views, so every page that left memory went to a scratch file. We inferred this from the logs and the code, and did not trace it.

**Choice.** While a replica has more than 2 s of the log to read, its tables stay within 16 ticks of the views that keep up. A view that is stuck all the same is left behind as before.
A scratch file is now closed when its last page goes, since punching out its blocks one by one had freed only 1.5 GB in a minute.

We compared the builds on two shards with 60 million scans, at 80,000 a second and a budget of 2 GiB. A worker was killed and emptied, and had 26 to 40 s to replay once it had copied its state.

| machine | before | after |
| --- | --- | --- |
| a fast one, twice each | It caught up 36 s and 17 s after the copy. | It caught up after 16 s and 22 s. |
| a slow one, once each | After 90 s its slowest reader trailed the tables by 79 s, and its disk had grown by 3.4 GB. | After 100 s it was still 36 s behind, but no reader trailed by over 3 s, and its disk had levelled off. |

So a replica with no time to spare now holds its ground, and **still does not catch up**. That needs a replay that is cheaper than live work, and with shards it must go tick by tick.
On the fast machine some reader still trailed by up to 26 s. The fix has not been run with 144 million scans in a worker.

## A thousand nodes

```sh
whole_day.py thousand --hosts HOSTS --index I --name NAME --data DIR --results DIR --seconds 100 --load-seconds 20 \
    --cluster-flags '--tick-ms 100 --processes-per-replica 4 --shards 50 --threads 1'
```

Twenty-five machines held 28 million scans in 50 shards. After 50 s, one machine's 40 nodes were killed and emptied, a store among them, and 30 s later they were started again. They had not caught up when the run ended.
Each row is one run, and the last has the fix for replays.

| cores of a machine | processes per replica | tick, ms | first 60 s: p50, p99, worst | last 40 s | p99 of all | cores | answers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 7 | 200 | 2,208, 17,613, 18,353 | not finished | | 51 | not checked |
| 8 | 7 | 150 | 261, 593, 799 | 391, 1,089, 1,453 | 929 | 56 | right |
| 8 | 4 | 100 | 213, 354, 524 | 241, 637, 714 | 555 | 52 | right |

**The goal of 500 ms is missed** in every run, and that of 1 s is met only in the last, in which 590 of the 990 workers are spares. The nodes take about 52 cores, and the kernel and the tunnels 20 more. That saturated the
machines of 4 cores that also ran a store, a gateway or a sequencer. A shard has two machines, so while one is lost or catching up, all views go at the pace of the other, and hosts withheld up to a quarter of some machines' time.
Checkpoints wrote 520 to 620 MB a second for 8 GB of state.
