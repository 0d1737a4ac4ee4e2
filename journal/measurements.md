# Every measured run, with its commit

[Another entry](figures-of-earlier-builds.md) gives the latest figure for each load. This one keeps the full record behind it: the earlier
and worse runs, the invalid ones, and the commit of each. It uses [the words of its time](words.md).

## One machine

The job is Marrow's: 400,000 scans a second, with their manifests, under 600 views. **Freshness** runs from when a row was due to be
sent until a subscriber has every view complete past it, so it includes the durable write, and any queueing. The goal is a p99 of
250 ms, and never a second.

Each row below is measured by `bench/workloads/goal NAME`, after `cargo build --release`. That script has the exact commands. Most use the
referee, which judges from outside and compares the views with DuckDB's answers. It is in `bench/referee`.
The rest use `deltaflow bench`, which checks a sample of the views. No run that was checked gave a wrong answer. The machine is a virtual one with 32 AMD EPYC cores and 128 GB, running nothing else
but the load. Its host has other tenants, who now and then took two to four of the cores.

Without the referee, these give the main job from a generator of our own:

```sh
deltaflow bench --rate 400000 --warmup 20                                   # add --nodes 12 for the cluster
deltaflow bench --rate 400000 --warmup 100 --lateness 60 --retention 75     # with rows expiring
```

### The main job

Each must pass three times out of three. These are all the runs made on 06d9116, in order, with the referee's full checks.

| goal | p50, ms | p99 | worst | cores | limit on cores | peak memory, GB | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `one-process` | 75, 76, 78 | 108, 110, 113 | 139, 129, 130 | 4.5, 4.7, 4.9 | 12 | 3.3 | met |
| `steady`: rows expire as fast as they come | 89, 84, 85 | 129, 120, 122 | 160, 164, 169 | 7.6, 6.9, 7.1 | 16 | 3.9 | met |
| `cluster`: twelve nodes, all counted | 83, 87, 84 | 124, 128, 126 | 178, 184, 198 | 11.0, 11.7, 11.0 | 24 | 7.9 | met |

No backlog took over 179 ms. The further goals, of 8 cores in steady state and 16 for the cluster, are met. The host took almost nothing from these runs.

On 38dea95 the p99s were 153 to 215, 230 to 254, and 165 to 175 ms, so `steady` missed once in three. Large merges were then done within ticks.
[The journal](where-a-row-waits.md) tells how that was found, and where a row's time goes now.

Before that, 8623c5f missed all three, with a p99 of 305, 1,028 and 733 ms on 10.1, 11.7 and 17.0 cores: its workers were
saturated. [Keys in order](keys-in-order.md) and [one channel for all exchanges](progress-tracking.md) made the difference.

### A node fails at peak

Twelve nodes, each in its own network namespace. For two minutes one node after another is killed, paused or cut off, five seconds
after the last has recovered. No row may be a second late. The goal asks for three runs of each. **They are of two commits.** The first two of each were on 12b3242, with the
referee's full checks, and one of the ten was invalid.

| goal | faults | p50, ms | p99 | worst | cores | |
| --- | --- | --- | --- | --- | --- | --- |
| `lose-worker` | 12, 12 | 89, 89 | 141, 163 | 224, 295 | 12.1, 12.1 | both passed |
| `lose-store` | 14, 15 | 86, 86 | 142, 139 | 232, 188 | 11.5, 11.3 | both passed |
| `lose-sequencer` | 16, 14 | 87, 2,461 | 137, 7,365 | 352, **8,173** | 11.8, 14.9 | one passed, **one invalid** |
| `lose-etcd` | 14, 14 | 89, 98 | 179, 217 | 488, 575 | 12.1, 13.9 | both passed |
| `lose-gateway` | 14, 14 | 95, 88 | 627, 615 | 742, 747 | 13.0, 11.4 | both passed |

During the invalid run and its checks the host withheld 1,069 CPU-seconds, and the referee itself sent rows up to 7.4 s late. Its answers were right. So
it shows nothing about freshness either way. The third of each, and one more in its place, were on 505fae6, on another machine of 32 cores:

| goal | faults | p50, ms | p99 | worst | cores | |
| --- | --- | --- | --- | --- | --- | --- |
| `lose-worker` | 12 | 77 | 114 | 180 | 11.1 | passed |
| `lose-store` | 15 | 80 | 125 | 177 | 11.7 | passed |
| `lose-sequencer` | 16, 16 | 80, 75 | 138, 125 | 252, 350 | 11.7, 10.9 | passed, passed |
| `lose-etcd` | 14 | 77 | 128 | 437 | 11.3 | passed |
| `lose-gateway` | 14 | 78 | 602 | 690 | 11.1 | passed |

A gateway that is paused or cut off costs most, since the client waits 400 to 500 ms before it tries the other. Worse runs: 2e0a1c9 had 903 ms in `lose-gateway`, 8623c5f failed
`lose-worker` with 1,595 ms, and on 77243d7, at half the rate, a run against the sequencers reached 2,059 ms while the host took several cores, which was invalid too.

### Harder loads

One run each. No live row may be a second late. The [workloads](../bench/workloads/README.md) for skew and for unlike views were written
without sight of the planner. The runs on 77243d7 measured 30 to 45 s. All of the referee's had `--max-checks 2`, which compares fewer moments with DuckDB and doesn't alter the load.

| goal | what else is asked | p50, ms | p99 | worst | cores | result | commit | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `backlogs` | fifty trucks' 4 million scans applied in 30 s | 83 | 158 | 227 | 5.8 | 1.7 s | 79182f6 | met |
| `backlogs --nodes 12` | the same, measured for 45 s | 94 | 200 | 294 | 13.8 | 4.2 s | 13ed5d4 | met |
| `hot-group` | the busiest worker within 1.25 of the mean | 76 | 117 | 167 | 5.0 | 1.04 | 77243d7 | met |
| `hot-join` | the same | 71 | 105 | 129 | 4.1 | 1.06 | 77243d7 | met |
| `moving-key` | the same | 84 | 163 | 240 | 6.5 | 1.05 | 2e0a1c9 | met |
| `text-keys` | the same | 83 | 127 | 167 | 8.2 | 1.08 | 79182f6 | met |
| `hot-row` | unrelated views don't stall | 55 | 494 | 759 | 1.7 | they took at most 164 ms | 77243d7 | met |
| `many-clients` | 39,000 producers, 2,000 dashboards | 119 | 237 | 447 | 17.9 | dashboards took at most 493 ms | 79182f6 | met |
| the same on [seven machines](a-crowd-of-clients.md) | | 115 | 214 | 475 | 13.0 | | before 2e0a1c9 | met |
| `6000-views` | 1.5 times the CPU of `600-views` | 139 | 238 | 283 | 10.1 | 1.16 times | 77243d7 | met |
| `unlike-views` | 100,000 rows a second | 95 | 280 | 419 | 9.6 | keeps up | 79182f6 | met |
| `idle` | a new member of a family answers in 1 s | | | | | 55 ms | 79182f6 | met |
| `idle` | then under a quarter of a core, with 12 workers | | | | **0.250** | and 0.222 a minute later | 79182f6 | **on the limit** at first, then met |

- In `hot-row` the busiest worker did 1.36 times the mean, with all of them idle for 85% of the time or more.
- The first idle figure is for the 20 s after the load ends, while windows are still emptying. A run of a build between 3245856 and 12b3242 had 0.227 and 0.212.
- Worse runs, on 2e0a1c9: `text-keys` 1,545 ms, `many-clients` 1,576 ms while the host took a ninth of the machine, `unlike-views` 2,581 ms, idle 0.46 cores.
- And on 77243d7: `moving-key` 1,693 ms, `text-keys` 5,160 ms, `unlike-views` 30 s behind, idle 0.9 cores.

The loads for skew were run once more on 505fae6, on another machine of 32 cores, with `--max-checks 2`. All answers were right.

| goal | p50, ms | p99 | worst | cores | busiest worker over the mean |
| --- | --- | --- | --- | --- | --- |
| `hot-group` | 59 | 91 | 115 | 3.3 | 1.02 |
| `hot-join` | 49 | 79 | 115 | 1.9 | 1.19, and 1.46 in its worst 5 s |
| `moving-key` | 62 | 94 | 131 | 5.4 | 1.05 |
| `hot-row` | 47 | 797 | **1,132**; the unrelated views took at most 225 | 1.4 | **1.55** |

### State larger than memory

```sh
deltaflow serve --data DIR --http 0.0.0.0:7070 --insecure --memory 7.5GiB --workers 7
deltaflow bench --http HOST:7070 --rate 400000 --hold 520000000 --steady --start-at $(($(date +%s) + 900)) --seconds 150
```

The goal is 500 million scans held, with expiry running and state at least twice the budget: live rows within 1 s, a backlog for the oldest tenth within 5 s, and the budget kept.
These runs had the engine on one 8-core VM, whose host took away a tenth or more of its time, and the load on another. The system's cache of the engine's files was dropped every 2 s.
Checking the answers takes six minutes and 25 GB. Every run that finished is shown.

| commit | million held | state, GB | budget, MiB | peak | live p50, ms | p99 | worst | backlogs, ms | answers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d33087c | 478 | 17 to 18 | 8,192 | **8,450** | 344 | 1,732 | **2,153** | 1,474 | right |
| 8c65e53 | 519 | 17 to 21 | 7,680 | **7,836** | 248 | 823 | **1,043** | 976 | right |
| 06d9116 | 519 | 17 to 21 | 7,680 | 7,471 | 334 | 1,169 | **2,138** | 1,018 | right |

**Backlogs and bytes are met, and in the last run the budget. Freshness is missed.** These cores had little to spare, and we have no run on more. A held scan took 34 to 40 bytes, against a goal of 48, and the engine 5.9 cores.

- The last run had `+ 770` for its start, and was built just before that commit was rebased. We did not find the cause of its worst moment.
- In the first run loading ended late, and a profiler ran during one of the two worst moments. A run of 0d3f490 was stopped while loading, since it would have ended later still.
- After the second, reading the views to check them took the process to 8,240 MiB.
- After the first, the engine was killed and started again. It read its 16 GB in 30 s, wrote nothing, and peaked at 8,105 MiB, within its budget. We didn't time the rest of its catching up.

[Sizing](../docs/operations/sizing.md) plots the cost of a scan against the scans held. [The journal](spilling.md) has the smaller runs, which missed by more.

### Against the baseline

`deltaflow bench --rate RATE --seconds 30 --warmup 5`, with [the baseline](baseline.md) and a later program taking turns on a
machine that also made the load. Each has its default number of workers. Every run is shown. On 32 cores:

| scans a second | commit | p50, ms | p99 | worst | cores | peak memory, GB |
| --- | --- | --- | --- | --- | --- | --- |
| 400,000 | 375a4bc | 251, 254 | 616, 614 | 668, 689 | 7.6, 7.9 | 2.2 |
| | 79182f6 | 75, 79 | 111, 114 | 178, 120 | 4.4, 4.9 | 2.3 |

And earlier, on 8:

| scans a second | commit | p50, ms | p99 | worst | cores | peak memory, GB |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000 | 375a4bc | 128, 112, 136 | 306, 233, 329 | 359, 264, 388 | 4.1, 4.2, 4.3 | 1.3 |
| | 6acf102 | 70, 70, 72 | 112, 116, 281 | 153, 168, 367 | 2.0, 2.1, 2.1 | 1.3 |
| 400,000 | 375a4bc | 1,406, 1,247, 1,464 | 2,716, 2,361, 2,893 | 2,966, 2,499, 3,187 | 4.6, 4.5, 4.6, falling behind | 2.3 |
| | 6acf102 | 91, 96, 91 | 246, 239, 231 | 350, 324, 298 | 3.3, 3.3, 3.3 | 2.0 |

[Flink and Feldera's engine](../docs/internals/comparison.md) are run beside it on the same data, queries and cores. [Larger clusters](../docs/operations/scale.md) have a page of their own.

## After bounding work and moving state to files

**The main job with rows expiring**, by the referee with `--seed 7711 --rate 400000 --warmup 25 --seconds 30 --lateness 15 --retention 20 --max-checks 1`, on a quiet
32-core machine. The two commits took turns, and all six runs passed. f7ca246 has backpressure, the new scheduler and checked arithmetic, but not yet the files or the new plans.

| commit | p50, ms | p99 | worst | cores |
| --- | --- | --- | --- | --- |
| ca97f49 | 81, 84, 80 | 117, 118, 113 | 161, 135, 127 | 6.0, 6.4, 5.8 |
| f7ca246 | 85, 87, 85 | 122, 125, **238** | 172, 170, **488** | 6.7, 7.1, 6.6 |

The cause of the third run's stall was not found. Later changes made the job dearer still, and [some of that was won back](winning-back-cpu.md).

**Routes that change**, by the referee with `marrow_replanned.py --seed 7712 --rate 400000 --warmup 10 --seconds 60 --max-checks 1`, again in turns on a quiet 32-core machine:

| commit | p50, ms | p99 | worst | cores | |
| --- | --- | --- | --- | --- | --- |
| ca97f49 | 80, 80, 79 | **1,313, 713, 814** | **1,822, 1,226, 1,332** | 5.4, 5.3, 5.3 | missed |
| 0c5fd33 | 85, 84, 87 | 122, 123, 127 | 243, 282, 289 | 6.7, 6.6, 6.9 | met |

The remaining runs were each made once, by `deltaflow bench` on an 8-core virtual machine that also ran the load, with a build from between f739e42 and ec635b6. All 600 answers were
right in each. That build is older than [the fixes to the budget](keeping-the-budget.md).

**Two new views over history** (`--hold 100000000 --rate 200000 --seconds 240 -- --memory 4GiB --workers 5`). One grouped 120 million scans by device and kind, and the other had ten million groups.
Both had finished within 81 s. Meanwhile the 600 had a p99 of 673 ms and no row over 758 ms, against p99s of 250 and 205 ms in the minutes before and after. Memory peaked at 4,231 MB, within the budget.

**Barcodes with expiry, at a quarter of the rate** (`--barcodes --hold 125000000 --rate 100000 --retention 1250 --lateness 1000 --seconds 300 -- --workers 4`), which held 100 million scans:

| `--memory` | p50, ms | p99 | worst | cores | peak, MB | state, bytes a scan | read, GB a minute |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 GiB | 309 | 683 | **1,014** | 4.8 | 4,302 | 71 to 77 | 1.1 to 2.9 |
| 2 GiB | 322 | **3,597** | **4,516** | 5.0 | **2,998** | 72 to 79 | 6.6 to 16 |
| 2 GiB, at 1eb10e5, before the filters were lengthened | 70 to 1,883 | **7,841** in the fourth minute | **8,421** | 4.1 | over 2,660 | 68 to 77 | 4.6 rising to 81 |

So the goal for the whole day is far off. With 4 GiB the disk is hardly read, and yet 100,000 scans a second saturate four workers. The CPU that a scan costs at this size is the
next thing to profile.

## An independent check

An independent check measured ca97f49 with the referee and seed 4242, on virtual machines of 32 cores. In steady state the three runs had a p99 of 132, **327** and 220 ms, on
7.8, 9.7 and 9.7 cores. The second had a p50 of 123 ms and a worst of 457 ms, and its host withheld 401 CPU-seconds. The cause of the third was not found.

## Large clusters

All of this is Marrow's 600 views, one run each, with the answers checked and right. The machines were virtual, with four AMD EPYC
cores, of which their network and their neighbours took a varying part. Except in the first row below, the other roles had four
machines of eight cores. The build was `0d3f490` unless another is named. `deltaflow bench` ran with `--lateness 50 --retention 60`,
so that after a minute scans expire as fast as they come.

### Failures and changes

| what | freshness, ms: p50, p99, worst |
| --- | --- |
| 1,000 nodes on 25 machines, 100,000 scans a second for 120 s. A worker in a replica was killed, paused or wiped every 10 s, and once a whole machine of 40 nodes, a store among them, froze and came back empty. The referee passed it, on 5,415 comparisons. | 297, 812, 1,486 |
| the same, with `388c090` | 338, 932, 1,175 |
| 700,000 a second for 100 s, while 16 worker machines became 32 and then 16 again. In two other runs each change took 15 to 21 s. | 165, 536, 739 |

The first two have less slack than before replicas read shares and had seven workers, when the figures were 313, 640 and 848. We did not
find out why. In the first, the worst of a view that we watched came as the lost machine started again.

On one machine of 32 cores, the referee passed `--nodes 1000 --rate 10000 --seconds 180 --faults kill,pause,wipe --patience 8`,
with the cluster taking 13 cores. That was `505fae6`.

| what was struck | faults | freshness, ms: p50, p99, worst |
| --- | --- | --- |
| any node (the draw gave only workers) | 22 | 476, 768, 856 |
| gateways, etcd, stores and sequencers | 20 | 480, 3,545, 4,747 |

All that was over 1.1 s came from paused gateways, which with that patience the referee waits 4 s to leave.

### More nodes

`--nodes N` and the default layout, over 32 worker machines, of which 12 nodes use two and 100 use twenty.

![Freshness, throughput and the busiest coordinating process, by the number of nodes](../docs/pictures/scale.png)

| nodes | shards | tick, ms | p50 and p99 at 100,000 a second | the busiest process that is no worker | highest rate tried that held, and its p99 |
| --- | --- | --- | --- | --- | --- |
| 12 | 1 | 50 | 88, 131 | a gateway, 0.26 cores | 400,000: 422 |
| 100 | 10 | 50 | 97, 144 | a gateway, 0.23 | 2,000,000: 703 |
| 300 | 32 | 50 | 95, 134 | a gateway, 0.28 | 2,000,000: 663 |
| 1,000 | 50 | 100 | 210, 356 | a store, 0.23 | 500,000: 483 |

The last three rows are of `1d4587c`, over 25 s. The last column is older still (`e953b7c`, 20 s with nothing expiring), and those rates
are not maxima. At 1,000,000 a second, which that build could not hold at all, 1,000 nodes now keep up for 90 s with rows expiring, but
**their p99 is 1,011 ms**. More nodes on the same machines add no throughput.

### More machines

One worker of four threads on each, and a shard for every two. Thirty-two had four stores and four gateways. A rate holds if its p99 is
within 1 s, over 100 s, or 180 s for the figure of 4,000,000 in bold.

| worker machines | hints | tick, ms | scans a second, and p99 in ms |
| --- | --- | --- | --- |
| 4 | yes | 150 | 650,000: 1,087 · 700,000: 1,250 · 750,000: 1,248 · 800,000: 1,571 |
| 4 | yes | 200 | 550,000: 832 · 600,000: 594 · 650,000: 599 · **700,000: 948** |
| 32 | yes | 150 | **4,000,000: 902** |
| 4 | no | 150 | **400,000: 752** · 450,000: 1,059 · 500,000: 3,935 · 550,000: 2,988 |
| 4 | no | 200 | 425,000: 1,070 · 450,000: 1,078 · 475,000: 1,416 · 500,000: 1,065 |
| 32 | no | 200 | **1,800,000: 890** |

```sh
deltaflow cluster up big --name NAME --insecure --machines FOUR --worker-machines THIRTY-TWO --nodes 45 --gateways 4 --stores 4 \
    --shards 16 --processes-per-replica 1 --threads 4 --memory 12GiB --tick-ms 150          # on each of them
deltaflow bench --http GATEWAYS --rate 4000000 --seconds 180 --lateness 50 --retention 60 \
    --lane 0/4 --start-at TIME                                                           # and lanes 1 to 3, on one more
```

So eight times the machines give 5.7 times the rate, or **71% efficiency**, and without hints 4.5 times, or **56%**. We wanted 70% and 50%.
**Both margins are within the noise of these machines.** The runs on four were made eight at a time, each on other workers' machines,
and 750,000 was not tried with the longer tick. Slightly earlier builds held 450,000 on four without hints, which would make it 50%,
and on 32 they missed at 4,000,000 (1,070 ms) and at 1,800,000 without hints (1,245). [The journal](a-share-for-each-shard.md) has every run.

At 4,000,000 a second the log was folded to within 2.6 s of its head throughout, and each store's disk levelled off at 7.5 GB.

### What a node takes

At 1,000 nodes, by `bench/scripts/footprint.py`. Each figure is the most in any one process. Idle is with the 600 views, after 1,500 ticks,
by when timely's buffers have filled.

| | peers | threads, idle | private MB, idle | at 10,000 scans a second, under faults |
| --- | --- | --- | --- | --- |
| the 100 workers that lead a replica | 125 | 16, and at times 17 | 59 | 17 threads, 56 MB |
| the other 890, of which 290 are spares | 19 | 15 or 16 | 18 | 15 threads, 22 MB |
| a store, a sequencer, a gateway | 108, 106, 25 | 5 | 39, 22, 61 | |

## The cost of a scan

![CPU and bytes for each scan, against the scans held](../docs/pictures/cost-of-a-scan.svg)

```sh
cargo bench --bench operators -- --workers 8 --warmup 1220 --seconds 61 --memory 8GiB --plot docs/pictures/cost-of-a-scan.svg
```

That is the dataflow alone, in one run of 21 minutes on an 8-core VM at commit `30a0706`. Nothing had yet reached its retention.

| million scans held | 18 | 34 | 51 | 99 | 196 | 503 |
| --- | --- | --- | --- | --- | --- | --- |
| state, bytes a scan | 60 | 49 | 45 | 41 | 38 | 37 |
| of that, in memory | 60 | 49 | 45 | 41 | 28 | 9 |
| CPU, µs a new scan | 7.5 | 8.3 | 8.5 | 8.7 | 9.6 | 11.2 |

The first figures are high because the traffic opens with two million parcels that have one scan each, and a parcel costs four
times what a scan does. When scans expire as fast as they come, CPU time is about 1.6 times as much. In [a later run of `serve`](figures-of-earlier-builds.md),
520 million scans took 34 bytes each before expiry began and up to 40 after, and the whole process took 15 µs for each new one.

The runs with small budgets were of `7ae0828` (50 million scans in 1 GiB) and `d33087c` (text keys in 1.5 GiB).

## Kafka

`bench/scripts/kafka.py` sends scans as JSON through a topic, a source, a view of counts, a sink and another topic. These are all its runs at cc1b33e, on
one machine of 8 cores that also held the broker and the senders, with `deltaflow serve --workers 2`. Freshness is from when a scan is due to be sent until a consumer
reads a committed change that counts it.

| options | scans a second | freshness in ms: p50, p99, most | the engine's cores |
| --- | --- | --- | --- |
| none, three times | 400,000 | 144, 228, 260; 167, 347, 466; 140, 293, 385 | 1.1 |
| `--copy --rate 100000`: a second sink delivers every scan | 100,000 | 123, 155, 169 | 0.9 |
| `--copy --seconds 15` | 400,000 | 142, 227, 318 | 2.4 |
| `--backlog`: catching up on 12 million | 731,000 | | 1.7 |

So by way of Kafka a p99 of 250 ms is missed as often as not. One gateway runs a connector, and decodes or encodes on one thread. For more than that can do,
declare several sources, of different topics, into one table.

## TLS and tokens

TLS takes 3% more CPU in one process and 4% more in a cluster, and a few milliseconds. This is `deltaflow bench --rate 400000 --warmup 5
--seconds 20`, with `--tls` and without, two runs of each in turn on a quiet machine of 32 cores, at about 9476f7e:

| | cores | with TLS | µs a scan | with TLS | p99, ms | with TLS |
| --- | --- | --- | --- | --- | --- | --- |
| one process | 4.44, 4.27 | 4.53, 4.41 | 10.9 | 11.2 | 111, 109 | 114, 113 |
| `--nodes 14 -- --processes-per-replica 2` | 10.81, 11.05 | 11.29, 11.52 | 27.3 | 28.5 | 123, 132 | 129, 136 |

The cost follows messages more than bytes, so its share is larger where they are small. At 100,000 scans a second, in three pairs of runs side by
side on a busy machine (95827b9), that cluster took 6, 7 and 12% more, and one process with `--producers 10000` took 3, 5 and 5% more.

`CREATE TOKEN` takes 0.7 ms for each, and 39,000 add 4.9 MB to the catalog (`serve`, d369fd7). The journal has the reasons for [tokens](tokens-and-roles.md) and for [TLS](tls.md).

## Flink and Feldera's engine

The same data, queries and machine for all three: 16 million scans, which is 40 s of Marrow's traffic, taken in as fast as each
can, on a virtual machine with 8 AMD EPYC cores and 32 GB. They ran one at a time. Every run is listed, and the programs are in
[bench/peers](../bench/peers). The **core** queries are five: parcels at each hub, the fifty most delayed routes,
throughput by route and hour, activity by hub and minute, and each customer's parcels by status. The **600** ask the same things of one
region, hub or customer each. They are fewer kinds of query than [the main job](../docs/operations/performance.md) has, and no row expires.

Thousands of scans a second, run by run, with DeltaFlow at 6acf102. We aimed for twice dbsp, and for ten times Flink on the 600.

| scans a step | DeltaFlow's dataflow | dbsp 0.349 | ratio of medians | p99 of a step, ms: DeltaFlow | dbsp |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 1,516, 1,116, 1,592 | 266, 331, 302 | **5.0** | 28, 48, 28 | 144, 118, 117 |
| 80,000 | 2,232, 2,404 | 540, 556 | **4.2** | 72, 70 | 261, 252 |
| 200,000 | 2,902, 2,698 | 833, 704 | **3.6** | 144, 156 | 335, 460 |

| queries | DeltaFlow | Flink 2.3 | ratio of medians |
| --- | --- | --- | --- |
| core | 1,359, 1,347 | 181, 208, 182 | **7.4** |
| 600 | 970, 953 | 88, 87, 89 | **10.9** |

DeltaFlow and dbsp took turns until a time limit cut their third round short, and Flink's rounds ran before them. One earlier round, with
DeltaFlow at f80029c, had 1,597, 2,235 and 3,091 against dbsp's 382, 551 and 681. The server then did 1,494 on the core queries and 815 on the 600,
which is only 9.2 times Flink: that aim is met narrowly.

**At 4bcb840a** the comparison was repeated with stock differential dataflow too, and with every timed run checked. [Another entry](figures-of-earlier-builds.md#against-other-engines) lists those runs.
They had 8 million scans, on 8 cores of a machine with 32. dbsp's rates hardly moved, but our dataflow's median on the core queries fell from 1,516 to 1,222 in steps of 20,000, and
from 2,800 to 1,534 in steps of 200,000. The server's fell from 1,353 to 970, and a shorter run gives more weight to loading the manifests. The dataflow's benchmark now keeps its output, and no
longer pauses between steps to decode, which gave the merge threads free time. We have not separated those changes from a slowdown of the engine itself.

## SQL

The rates of [TPC-H and Nexmark](../docs/internals/tpch-and-nexmark.md) are of `c78cb73`, the run of sqllogictest is of `d7f304d`, and the speed of `VERIFY` is of `ca0dded`.

## 6577a96f in turn with d54c0a1c

6577a96f has the fixes for wrong answers, the state crate, the counters of work, joins in place and the key table, which is off by default. Both commits were release builds, on 32 idle AMD EPYC cores.
They took turns, three runs each, and every run is listed in order. Every answer was right, and every load was accepted in full. Latencies are in milliseconds.

### The main job, with barcodes and expiry

`deltaflow bench --rate 400000 --seconds 25 --barcodes --lateness 15 --retention 20 --warmup 25`

| build | p50 | p99 | worst | cores | steady memory, MB |
| --- | --- | --- | --- | --- | --- |
| d54c0a1c | 102, 97, 98 | 251, 139, 148 | 332, 193, 199 | 8.99, 8.57, 8.46 | 2,799, 2,736, 2,699 |
| 6577a96f | 87, 89, 90 | 122, 131, 131 | 151, 166, 163 | 7.20, 7.61, 7.81 | 2,473, 2,447, 2,451 |
| 6577a96f, `DELTAFLOW_KEY_TABLES=1` | 99, 89, 92 | 160, 132, 150 | 221, 171, 240 | 8.46, 7.49, 7.85 | 3,289, 3,197, 3,268 |
| d54c0a1c, `--nodes 12` | 107, 105, 102 | 176, 153, 150 | 318, 212, 202 | 18.84, 17.67, 17.58 | 6,780, 6,683, 6,825 |
| 6577a96f, `--nodes 12` | 109, 104, 102 | 181, 154, 145 | 252, 197, 190 | 18.52, 17.84, 17.66 | 6,197, 6,227, 6,182 |

One process takes 11% less CPU and 10% less memory, by the medians. The cluster takes 9% less memory and the same CPU. Each build ran its own `deltaflow bench`. The host withheld 19 s of CPU
during d54c0a1c's first round. The cluster's runs were on another machine, and without debug information.

89c5d235 has the fixes and the state crate, but not the counters, the joins in place or the key table. It took turns with d54c0a1c in the same way:

| build | p99 | cores | p99 with `--nodes 12` | cores |
| --- | --- | --- | --- | --- |
| d54c0a1c | 133, 120, 331 | 8.09, 7.00, 7.23 | 180, 146, 171 | 18.69, 17.07, 18.24 |
| 89c5d235 | 125, 122, 121 | 7.42, 7.06, 7.05 | 151, 163, 167 | 17.94, 17.60, 17.77 |

So d54c0a1c's own median was 7.23 cores on one machine and 8.57 on another. That is more than the gain above, and only figures that were taken in turn can be compared.

### Long journeys

`deltaflow bench --bin ENGINE --barcodes --hold 12000000 --steady --live-parcels 1000000 --rate 20000 --warmup 5 --seconds 25 -- --memory 12GiB --workers 4`, with 6577a96f's load against each engine:

| build | p99 | worst | µs of CPU a scan | bytes of state a scan held | bytes written a scan | steady memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| d54c0a1c | 93, 94, 96 | 99, 101, 104 | 62.5, 64.4, 72.9 | 94.3, 91.1, 91.7 | 1,668, 1,753, 1,835 | 2,001, 1,983, 1,979 |
| 6577a96f | 93, 94, 94 | 104, 170, 102 | 64.1, 60.2, 68.9 | 78.9, 82.7, 80.1 | 1,618, 1,967, 1,813 | 1,865, 1,828, 1,835 |
| 6577a96f, `DELTAFLOW_KEY_TABLES=1` | 95, 91, 94 | 109, 99, 105 | 76.8, 61.5, 64.2 | 95.0, 95.0, 98.1 | 1,762, 1,804, 1,729 | 2,122, 2,150, 2,162 |

State is 13% smaller by default, and CPU has not moved. On d54c0a1c, twice this history does not load in 1 GiB, and the highest rate of the main job is under 2 million scans a second.
We did not measure either again.

### Other workloads

These three ran at the same time, confined by `taskset` to 8, 8 and 16 cores, with 6577a96f's referee and `--warmup 5 --seconds 20 --max-checks 1`. The first two ran under
`bench/workloads/costs.py --rate 4000 --retention 150`, and held 0.53 to 0.58 million rows. The third ran under `bench/referee/run --rate 100000`.

| workload | build | p50 | p99 | worst | cores | µs of CPU a row | bytes of state a row held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `long_journeys.py` | d54c0a1c | 60, 59, 59 | 95, 95, 94 | 103, 110, 156 | 1.03, 0.92, 0.94 | 258, 230, 235 | 836, 817, 823 |
| | 6577a96f | 62, 61, 62 | 95, 96, 97 | 100, 100, 103 | 1.05, 1.01, 0.99 | 263, 253, 248 | 844, 828, 828 |
| `truck_pings.py` | d54c0a1c | 105, 86, 85 | 547, 227, 191 | 635, 287, 216 | 3.05, 2.81, 2.79 | 763, 703, 697 | 137, 141, 139 |
| | 6577a96f | 145, 109, 110 | 786, 562, 399 | 878, 628, 477 | 3.26, 3.03, 3.11 | 814, 758, 778 | 140, 142, 145 |
| `depot_dashboards.py` | d54c0a1c | 90, 82, 83 | 382, 313, 325 | 532, 406, 425 | 4.30, 4.10, 4.10 | | |
| | 6577a96f | 90, 83, 84 | 384, 321, 299 | 469, 437, 382 | 4.66, 4.23, 4.44 | | |

**6577a96f took more CPU in all nine pairs.** By the medians it is 7% more for the parcels, 11% for the trucks and 8% for the depots, and the last two lie outside d54c0a1c's range.
The trucks' p99 is worse in every pair. We have not found the cause. Timing 89c5d235 on these loads would tell the fixes from the counters and the joins.
The manual's goals for the first two are a fifth of d54c0a1c's median CPU and a quarter of its median state.

## Figures that the manual used to give

These are of release 0.1.0 and of builds before it, with serial parcel numbers.

Each load was run three times by `deltaflow bench --rate 400000 --warmup 10 --seconds 25`, with the options shown in place of those.

| load | p50 | p99 | worst | cores | peak memory, GB |
| --- | --- | --- | --- | --- | --- |
| one process | 75, 78, 80 | 110, 115, 119 | 127, 137, 141 | 4.7, 5.0, 5.3 | 2.4 |
| rows expiring (`--lateness 15 --retention 20 --warmup 25`) | 80, 80, 86 | 116, 114, 122 | 129, 127, 127 | 5.8, 5.9, 6.5 | 2.3 |
| a cluster, with all its nodes counted (`--nodes 12`) | 84, 89, 89 | 127, 136, 139 | 139, 166, 179 | 11.5, 12.5, 12.2 | 5.8 |
| five times the rate (`--rate 2000000 --seconds 20`) | 260, 446, 286 | **451, 750, 471** | 509, 805, 506 | 14.9, 14.7, 15.3 | 6.9 |

The referee measured an earlier build for longer: three times for one minute, which holds about 30 million scans.

| goal | p50 | p99 | worst | cores | limit on cores | peak memory, GB |
| --- | --- | --- | --- | --- | --- | --- |
| `one-process` | 75, 76, 78 | 108, 110, 113 | 139, 129, 130 | 4.5, 4.7, 4.9 | 12 | 3.3 |
| `steady`, in which rows expire as fast as they arrive | 89, 84, 85 | 129, 120, 122 | 160, 164, 169 | 7.6, 6.9, 7.1 | 16 | 3.9 |
| the same, repeated in an independent check | 91, 123, 108 | 132, **327**, 220 | 190, 457, 391 | 7.8, 9.7, 9.7 | 16 | 3.9 |
| `cluster`, with all twelve nodes counted | 83, 87, 84 | 124, 128, 126 | 178, 184, 198 | 11.0, 11.7, 11.0 | 24 | 7.9 |

[Run in turn with the build that was reviewed](winning-back-cpu.md#at-the-full-rate-on-a-quiet-machine), 0.1.0 takes about as much CPU with rows expiring, and **10 to 16% more** without.
With the busiest route changing region every 20 s (`marrow_replanned.py`), a build between the two had a p99 of 122, 123 and 127 ms.

The steady state has the least margin: one of the independent runs missed the goal, while its host withheld much CPU.
[The journal](where-a-row-waits.md) explains where a row's time goes.

The first table is of release 0.1.0. [The fixes since then](what-the-fixes-cost.md) cost its first row 3 to 8% more CPU and add at most 3 ms to its p99. The other rows have not been measured again.

The next figures are of earlier builds. An independent check measured a p99 of **327 ms** in one of three runs with rows expiring. While the cluster's nodes were killed, paused and cut off, no row took over 747 ms in any valid run.
When the busiest route changed region every 20 s, the p99 was at most 127 ms. And at half the rate, two new views over 120 million scans held no other view up by more than 0.8 s.

**At size, the goal is missed.** Marrow's eight hours are 11.5 billion scans.

- A cluster on 27 machines held an eighth of them at the full rate, with unordered parcel numbers and expiry, on 46 cores. Its p99 was about 400 ms, and while new views were backfilled rows took up to 1.8 s.
- One process held 125 million such scans in 4 GiB at a quarter of the rate, with a p99 of at most 129 ms on 3.6 cores. In 2.5 GiB it passed its budget by a fifth, and rows took up to 4.2 s.
- Parcels that go on being scanned throughout the history are [far from holding](where-the-memory-goes.md#a-quarter-of-the-goal).

Before `unlike-views` was made harder, it took 9.6 cores at 100,000 rows a second, with a p50 of 95 ms, a p99 of 280 and a worst row of 419.
The two runs of 1,000 nodes on 25 machines were on different builds. Their p50, p99 and worst were 338, 932 and 1,175, and 297, 812 and 1,486.
Both earlier runs with 500 million scans missed the latency goal too, and overran the budget by 2 to 3%. A build that read all its state at a restart read 16 GB in 30 s.

## Slabs, key tables and pipelines together

Each build ran three times on a quiet machine, in turn with d54c0a1c. Every answer was right. Each change's own gain is in its own entry.

| load | build | figure | d54c0a1c | that build |
| --- | --- | --- | --- | --- |
| the main job, for 15 s | fb439ccc | cores | 8.29, 8.24, 7.51 | 7.10, 6.29, 6.28 |
| | | p99, ms | 174, 137, 129 | 147, 117, 122 |
| | | bytes of state for a scan | 163, 160, 164 | 110, 106, 106 |
| | | bytes written for a scan | 472, 469, 485 | 242, 242, 246 |
| 12 million scans of long journeys | 9bc6ce1b | bytes for a scan | 96, 92, 95 | 56, 56, 56 |
| | | µs for a scan | 64.5, 66.5, 62.1 | 57.3, 48.4, 57.4 |
| `long_journeys.py` | 9bc6ce1b | µs for a scan | 230, 235, 228 | 185, 153, 170 |
| | | bytes for a scan | 823, 838, 838 | 690, 699, 692 |
| `truck_pings.py` | 9bc6ce1b | µs for a ping | 660, 708, 643 | 143, 132, 133 |
| | | bytes for a ping | 139, 139, 142 | 119, 118, 122 |
| `depot_dashboards.py`, at 100,000 a second | 9bc6ce1b | cores | 3.61, 3.65, 3.60 | 3.04, 2.67, 2.89 |

The last four ran at once, each on cores of its own. The old build fell over a second behind on the trucks, so its CPU time there is a lower bound.
Of the main job's cores, the workers take about 4.5, merging 0.85, the runtime 0.5, compaction 0.2 and the collector 0.13. The changes to the feed were not timed by themselves.

**Compiler flags gained too little to adopt.** On 22b5ea65, at 250,000 scans a second, six runs took 4.17 to 4.64 cores. Thin LTO with four codegen units took 4.10 to 4.53, and 4.12 to 4.50 with `x86-64-v3` as well. Those are gains of 2 and 3%.

**One thing got slower.** In development builds, adding 60 columns to a million keyed rows takes 7.3 to 8.8 s, and took 3.5 to 4.1. The cause has not been sought.

## With sweeps, mirrors and expiry in key tables

The main job ran for 25 s on a quiet machine, three times in turn with d54c0a1c. Every answer was right.

| figure | d54c0a1c | dbeb04fd |
| --- | --- | --- |
| cores | 7.44, 7.80, 8.03 | 5.78, 5.96, 6.20 |
| p99, ms | 125, 131, 133 | 122, 125, 125 |
| worst, ms | 158, 166, 152 | 133, 144, 153 |
| bytes of state for a scan | 179, 178, 179 | 124, 127, 136 |
| bytes written for a scan | 429, 420, 432 | 278, 280, 282 |
| bytes of table files for a scan | 14.6 | 12.1 |
| peak memory, MB | 2,941, 2,947, 2,988 | **3,173, 3,235, 3,251** |

The process takes 9% more memory although its state is smaller. We have not looked for the cause.

The commits between d54c0a1c and 09e5c3b9 that entries name were squashed into 09e5c3b9, so their ids no longer resolve.
