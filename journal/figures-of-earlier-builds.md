# The last figures of earlier builds

The manual's page on performance used to give the latest run of each load, whichever build had made it. It now gives [only those of one build](../docs/operations/performance.md).
This entry keeps the others as that page had them. **All are of release 0.4.0 or an earlier one**, unless a paragraph says otherwise, and [another entry](measurements.md) has their commits and their worse runs.
The goal for latency was a p99 of 250 ms, with no row over 1 s. No run that was checked gave a wrong answer.

## Repeating a measurement

```sh
cargo build --release
bench/workloads/goal one-process     # or any other goal that is named below
```

Most goals use [the referee](../bench/referee/README.md), which sends the load from outside and compares the views with DuckDB's answers.
It needs Python 3.11, about 21 GB of memory for its checks, and root for the goals that inject faults. The rest use [`deltaflow bench`](../docs/operations/long-runs.md), which
checks all 600 views and needs nothing else:

```sh
target/release/deltaflow bench --rate 400000 --seconds 25 --barcodes --lateness 15 --retention 20 --warmup 25
```

Unless a section says otherwise, the machine was a virtual one with 32 AMD EPYC cores and 128 GB, which ran only the engine and the load.
Its host had other tenants, who now and then took two to four of the cores. Latencies are in milliseconds.

## The highest rate

With serial parcel numbers and nothing expiring (`--rate 2000000 --warmup 10 --seconds 20`), the highest rate at which one process of an earlier release kept a p99 under 1 s was under 2 million scans a second.
**That missed the goal of 5 million.**

## Long journeys

A real parcel is scanned for hours, so a new scan has to find old rows. These loads fill their history first, and then stream for 20 or 25 s while rows expire. All state fits in memory.

```sh
deltaflow bench --barcodes --hold 24000000 --steady --live-parcels 2000000 --rate 20000 --seconds 60 -- --memory 2GiB --workers 4
taskset -c 0-7 bench/workloads/costs.py --bin target/release/deltaflow --workload bench/workloads/long_journeys.py \
    --rate 4000 --retention 150 --warmup 5 --seconds 20 --max-checks 1       # or truck_pings.py
```

| load | rows a second | million rows held | latency | µs of CPU for a row | bytes of state for a row held | goals: µs, bytes |
| --- | --- | --- | --- | --- | --- | --- |
| Marrow's 600 views | 20,000 | 24 | p99 of 91 | | **40**, and **70** with `--no-hints` | none, 20 |
| `long_journeys.py` | 4,000 | 0.53 | p50 of about 56 | **185, 153, 170** | **690, 699, 692** | 47, 206 |
| `truck_pings.py` | 4,000 | 0.57 | p50 of about 51 | **143**, 132, 133 | **119, 118, 122** | 141, 35 |

**These goals are missed**, except the trucks' CPU time in two runs of three. The 20 bytes are a goal for eight hours of history. At such low rates, the CPU time for a row includes much of the ticks' fixed cost.
With a retention of five minutes or less, [the planner stores](derive-and-do-not-copy.md) some state that it otherwise derives.
Marrow's figures are single runs on a busy machine. The other two loads ran at the same time as `depot_dashboards.py` [below](#harder-loads), each on cores of its own.
Another goal is a p99 of 250 ms for Marrow's load in 1 GiB. **It is missed**: the p99 is 667 ms in 1.5 GiB, and in 1 GiB [the history does not load](slabs-in-little-memory.md) within twelve minutes.

## A node fails at peak

These goals measure failover. Twelve nodes run in separate network namespaces, and for two minutes one node after another is killed, paused or cut off,
five seconds after the last has recovered. No row may be a second late. Each figure is the worst of three valid runs.

| goal | faults in a run | p50 | p99 | worst | cores |
| --- | --- | --- | --- | --- | --- |
| `lose-worker` | 12 | 89 | 163 | 295 | 12.1 |
| `lose-store` | 14 or 15 | 86 | 142 | 232 | 11.7 |
| `lose-sequencer` | 16 | 87 | 138 | 352 | 11.8 |
| `lose-etcd` | 14 | 98 | 217 | 575 | 13.9 |
| `lose-gateway` | 14 | 95 | 627 | 747 | 13.0 |

A gateway that is paused or cut off costs the most, because the referee waits 400 to 500 ms before it tries the other. DeltaFlow's own clients [leave sooner](hedging.md): with 500 producers at 5,000 scans a second, the worst row of three runs took 300 ms. One further run of `lose-sequencer`
reached 8.2 s and was invalid: the host starved the machine, and the referee itself sent rows up to 7.4 s late.

## Harder loads

Each was run once, and no live row may be a second late. The [workloads](../bench/workloads/README.md) for skew and for unlike views were written without sight of the planner.
*Imbalance* is the busiest worker's time divided by the mean, and should be at most 1.25.

| goal | load | p50 | p99 | worst | cores | result |
| --- | --- | --- | --- | --- | --- | --- |
| `backlogs` | Fifty trucks upload 4 million late scans. | 83 | 158 | 227 | 5.8 | They were applied in 1.7 s. |
| `backlogs --nodes 12` | The same, on a cluster. | 94 | 200 | 294 | 13.8 | They were applied in 4.2 s. |
| `hot-group` | One group has 30% of the rows. | 59 | 91 | 115 | 3.3 | The imbalance was 1.02. |
| `hot-join` | One join key has 30% of the rows. | 49 | 79 | 115 | 1.9 | The imbalance was 1.19, and 1.46 in the worst 5 s. |
| `moving-key` | The hot key moves every 12 s. | 62 | 94 | 131 | 5.4 | The imbalance was 1.05. |
| `text-keys` | All keys are text. | 83 | 127 | 167 | 8.2 | The imbalance was 1.08. |
| `hot-row` | A row that 30% of the stream joins is changed. | 47 | 797 | **1,132** | 1.4 | Unrelated views took at most 225 ms. The imbalance was **1.55**. |
| `many-clients` | There are 39,000 producers and 2,000 dashboards. | 119 | 237 | 447 | 17.9 | Dashboards took at most 493 ms. |
| `6000-views` | There are ten times as many views. | 139 | 238 | 283 | 10.1 | It took 1.16 times the CPU of `600-views`. |
| `idle` | A view is added to a parameterized plan, and then input stops. | | | | 0.25 | The new view answered in 55 ms. |

Three [independent versions of the main job](../bench/workloads/independent/README.md) keep up with 400,000 scans a second in one process, on **10 to 13.5 cores** and with a p99 of **0.6 to 1.4 s**.
Their goal is 4.5 cores and 250 ms. At a quarter of the rate, confined to 12 cores, `depot_dashboards.py` takes 2.7 to 3.0 of them.
`unlike-views`, in which no two of 600 views share a template, **falls behind** at 100,000 rows a second, with 12 threads on two machines. Its goal is 200,000.
[The journal](unseen-queries.md) has the runs at the full rate.

## Serving applications

Each load ran beside the main job, for a minute or less. [Lookups](lookups.md#on-a-quiet-machine) and [live queries](live-queries.md#measurements) have the commands and the other runs.

| load | engine | p50 | p99 | goal for p99 | p99 of the main job |
| --- | --- | --- | --- | --- | --- |
| 50,000 lookups a second in a view of 10 million rows, with `max_staleness` | one process | 0.5, 0.4 | 4.7, 4.0 | 5 | 125, 123 |
| | 12 nodes | 0.8 | **8.6** | 5 | 249 |
| the same, by default | one process | 10, 10 | 43, 41 | 150 | 125, 123 |
| | 12 nodes | 52 | 141 | 150 | 249 |
| 500 lookups a second of one parcel's scans, with 534 million held in 24 GB of state and `--memory 10GiB` | one process | 3 | 10 | 20 | 239 |
| the first answer, with 20,000 subscriptions of which 500 are replaced each second | 12 nodes | 82 | 142 | 250 | 209 |
| the changes of those subscriptions | 12 nodes | 125 | 193 | 1,000 | 209 |

On the same four cores, PostgreSQL 15 answered 62,900 lookups a second. DeltaFlow answered 48,900 with `max_staleness`, and 38,000 by default.

## State larger than memory

```sh
deltaflow serve --data DIR --http 0.0.0.0:7070 --insecure --memory 7.5GiB --workers 7
deltaflow bench --http HOST:7070 --rate 400000 --hold 520000000 --steady --start-at $(($(date +%s) + 900)) --seconds 150
```

The goal is to hold 500 million scans, with expiry running and state at least twice the memory budget. Live rows must take under 1 s, a backlog for the oldest tenth
under 5 s, and the budget must be kept. The engine ran on an 8-core VM, whose host took a tenth or more of its time, and the load ran on another.
The page cache was dropped every 2 s.

| million scans held | state, GB | budget, MiB | peak, MiB | p50 | p99 | worst | backlog | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 519 | 17 to 21 | 7,680 | 7,471 | 334 | 1,169 | **2,138** | 1,018 | 5.9 |

**The latency goal is missed.** So are the larger goals, with long journeys: 1.44 billion scans in one process on 8 cores, and Marrow's whole day of 11.5 billion in a cluster on 32. Other runs at size:

- With barcodes, expiry and 100 million scans held, 100,000 scans a second took 4.8 cores. The p99 was 683 ms with 4 GiB of memory, and 3.6 s with 2 GiB.
- At 400,000 scans a second on 12 nodes, three new views over 110 million scans, one of them with ten million groups, took 73 s to backfill, although every worker was killed halfway.
  The other views were under 0.6 s old, except for 12 s after the kill.
- A cluster on 27 machines held [1.44 billion scans](the-whole-day.md#an-eighth-of-the-day) at the full rate, with a p99 of 391 to 1,568 ms.
  With long journeys, a development build of this release on 24 machines [failed at that size](an-eighth-of-the-day.md) after six minutes, when compaction fell behind. No answer of that run was checked.
- A cluster on eleven machines held the rate for 40 minutes (972 million scans, none expiring) at a p99 of 174 ms.

## The cost of a scan

```sh
cargo bench --bench operators -- --workers 8 --warmup 1220 --seconds 61 --memory 8GiB --plot docs/pictures/cost-of-a-scan.svg
```

This measures the dataflow alone, in one run of 21 minutes on an 8-core VM, before any row had expired.

![CPU and bytes for each scan, against the scans held](../docs/pictures/cost-of-a-scan.svg)

| million scans held | 18 | 34 | 51 | 99 | 196 | 503 |
| --- | --- | --- | --- | --- | --- | --- |
| bytes of state for each scan | 60 | 49 | 45 | 41 | 38 | 37 |
| of those, in memory | 60 | 49 | 45 | 41 | 28 | 9 |
| µs of CPU for each new scan | 7.5 | 8.3 | 8.5 | 8.7 | 9.6 | 11.2 |

The first figures are high because the load opens with two million parcels that have one scan each, and a parcel costs four times what a scan does.
When scans expire as fast as they arrive, the CPU time is about 1.6 times as much.

## Large clusters

These are single runs of the 600 views with `--lateness 50 --retention 60`. The workers ran on virtual machines with four cores, and the other roles on four
machines with eight, except in the first row of the next table.

| failure or change | p50 | p99 | worst |
| --- | --- | --- | --- |
| 1,000 nodes on 25 machines took 100,000 scans a second for 120 s. A worker was killed, paused or wiped every 10 s, and once a machine of 40 nodes froze and came back empty. Each figure is the worse of two runs. | 338 | 932 | 1,486 |
| 16 worker machines became 32 and then 16 again, at 700,000 scans a second. | 165 | 536 | 739 |
| 1,000 nodes on one machine took 10,000 scans a second, with 22 faults to workers. | 476 | 768 | 856 |
| The same, with 20 faults to the other roles. The referee waited 4 s before it left a paused gateway. | 480 | 3,545 | 4,747 |

With barcodes, at 400,000 scans a second, [1,000 nodes on 25 machines of 8 cores](the-whole-day.md#a-thousand-nodes) lost a machine with a p99 of 555 ms and a worst row of 714. That was with
`--processes-per-replica 4 --tick-ms 100`. With the default of seven processes and ticks of 150 ms it was 929 and **1,453**, and on machines of 4 cores the cluster did not keep up.

### More nodes

These runs use `--nodes N` with the default layout, on up to 32 worker machines.

![Latency, throughput and the busiest coordinating process, by the number of nodes](../docs/pictures/scale.png)

| nodes | shards | tick, ms | p50 and p99 at 100,000 a second | cores of the busiest process that is not a worker | highest rate tried that held, and its p99 |
| --- | --- | --- | --- | --- | --- |
| 12 | 1 | 50 | 88, 131 | 0.26 | 400,000: 422 |
| 100 | 10 | 50 | 97, 144 | 0.23 | 2,000,000: 703 |
| 300 | 32 | 50 | 95, 134 | 0.28 | 2,000,000: 663 |
| 1,000 | 50 | 100 | 210, 356 | 0.23 | 500,000: 483 |

The last column is measured over 20 s with nothing expiring, and its rates are not maxima. At 1,000,000 scans a second, 1,000 nodes keep up,
but with a p99 of **1,011 ms**. More nodes on the same machines add no throughput.

At 1,000 nodes, `bench/scripts/footprint.py` found that no process had more than 125 peers or 17 threads. A worker that leads a replica took 59 MB, any other worker
22 MB, and a store, a sequencer and a gateway 39, 22 and 61 MB.

### More machines

```sh
deltaflow cluster up big --name NAME --insecure --machines FOUR --worker-machines THIRTY-TWO --nodes 45 --gateways 4 --stores 4 \
    --shards 16 --processes-per-replica 1 --threads 4 --memory 12GiB --tick-ms 150          # on each machine
deltaflow bench --http GATEWAYS --rate 4000000 --seconds 180 --lateness 50 --retention 60 \
    --lane 0/4                                                                              # and lanes 1 to 3, on one more
```

Each machine ran one worker of four threads, with a shard for every two machines. The table gives the highest throughput that kept a p99 under 1 s.

| partitioning hints | scans a second on 4 machines | p99 | on 32 machines | p99 | scaling efficiency |
| --- | --- | --- | --- | --- | --- |
| with | 700,000 | 948 | 4,000,000 | 902 | 71% |
| without | 400,000 | 752 | 1,800,000 | 890 | 56% |

The goals were 70% and 50%, and **both margins are within the noise of these machines**. Ticks were 150 or 200 ms apart. At 4,000,000 scans a second,
compaction stayed within 2.6 s of the head of the log, and each store's disk levelled off at 7.5 GB.

## Through Kafka

`bench/scripts/kafka.py` sends scans as JSON through a topic, a source, a view of counts, a sink and another topic. Latency ends when a consumer reads
the committed change. One machine of 8 cores held the broker, the senders and `deltaflow serve --workers 2`.

| options | scans a second | p50 | p99 | worst | the engine's cores |
| --- | --- | --- | --- | --- | --- |
| none, in three runs | 400,000 | 144, 167, 140 | 228, **347**, **293** | 260, 466, 385 | 1.1 |
| `--copy --rate 100000`, in which a second sink delivers every scan | 100,000 | 123 | 155 | 169 | 0.9 |
| `--copy --seconds 15` | 400,000 | 142 | 227 | 318 | 2.4 |
| `--backlog`, which catches up on 12 million records | 731,000 | | | | 1.7 |

Through Kafka, a p99 of 250 ms is missed as often as it is met.

## With TLS

These are two runs each of `deltaflow bench --rate 400000 --warmup 5 --seconds 20`, without `--tls` and with it.

| | cores | with TLS | p99 | with TLS |
| --- | --- | --- | --- | --- |
| one process | 4.44, 4.27 | 4.53, 4.41 | 111, 109 | 114, 113 |
| `--nodes 14 -- --processes-per-replica 2` | 10.81, 11.05 | 11.29, 11.52 | 123, 132 | 129, 136 |

The cost follows messages more than bytes. At 100,000 scans a second on a busy machine, TLS took 6 to 12% more CPU in that cluster.

## Against other engines

Each engine took in 8 million scans as fast as it could, on 8 cores, and every run's answers were checked. Read [how they were compared](../docs/internals/comparison.md), and how to repeat it,
before you quote these. The figures are thousands of scans a second, run by run, and the ratios are of medians.

![Scans a second](../docs/pictures/peers.png)

| queries | scans in a step | DeltaFlow's dataflow alone | differential dataflow 0.26 | ratio | dbsp 0.349 | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| five | 20,000 | 1,074, 1,222, 1,254 | 619, 820, 835 | 1.5 | 295, 314, 311 | 3.9 |
| five | 200,000 | 1,498, 1,534, 1,662 | 1,781, 1,725, 1,933 | **0.86** | 707, 734, 729 | 2.1 |
| 600 variants of them | 20,000 | 861, 826, 875 | 752, 771, 785 | 1.1 | 281, 298, 327 | 2.9 |
| 600 variants of them | 200,000 | 1,685, 1,684, 1,577 | 1,726, 1,842, 1,689 | **0.98** | 770, 854, 802 | 2.1 |

A step of 20,000 scans is one tick of the main job. In steps ten times as large, **a hand-written program for differential dataflow is faster than DeltaFlow**.
The goals are ratios of 2.5 and 6 in every row, and **both are missed**.

| queries | DeltaFlow's server | Flink 2.3 | ratio |
| --- | --- | --- | --- |
| five | 970, 969, 975 | 172, 174, 173 | 5.6 |
| 600 variants of them | 858, 891, 894 | 41, 51 | 19 |

In [runs that are twice as long and discard the output](measurements.md#flink-and-felderas-engine), Flink takes in 88,000 scans a second on the 600. Against that figure the ratio is 10.

## TPC-H and Nexmark

```sh
cargo run --release --bin rates -- tpch       # scale 0.1: 867,000 rows
cargo run --release --bin rates -- nexmark    # 500,000 events
```

The figures are thousands of rows for each second of CPU, for the dataflow alone, on one worker with all state in memory. Each tick brings 10,000 rows, and then the oldest
fifth is deleted in the same way. Each figure is the median of three runs on a machine with 32 Xeon cores that was **busy with other work**, so differences of a third are noise.
These are [not official runs](../docs/internals/tpch-and-nexmark.md), and cannot be compared with published ones.

| view | TPC-H inserts | TPC-H deletes | Nexmark inserts | Nexmark deletes |
| --- | ---: | ---: | ---: | ---: |
| none | 701 | 422 | 865 | 456 |
| q0 |  |  | 775 | 448 |
| q1 | 345 | 291 | 732 | 440 |
| q2 | 699 | 401 | 884 | 603 |
| q3 | 558 | 376 | 752 | 623 |
| q4 | 621 | 369 | 675 | 550 |
| q5 | 355 | 237 | 632 | 442 |
| q6 | 606 | 375 | 597 | 379 |
| q7 | 417 | 274 | 538 | 535 |
| q8 | 552 | 327 | 961 | 604 |
| q9 | 245 | 130 | 437 | 316 |
| q10 | 514 | 374 | 583 | 459 |
| q11 | 562 | 390 | 195 | 119 |
| q12 | 770 | 396 |  |  |
| q13 | 616 | 377 | 650 | 411 |
| q14 | 765 | 440 | 334 | 251 |
| q15 | 782 | 516 | 208 | 152 |
| q16 | 829 | 542 | 88 | 82 |
| q17 | 549 | 356 | 344 | 274 |
| q18 | 471 | 279 | 412 | 238 |
| q19 | 724 | 483 | 370 | 183 |
| q20 | 697 | 489 | 521 | 461 |
| q21 | 710 | 429 | 436 | 442 |
| q22 | 692 | 449 | 667 | 360 |
| all | 78 | 47 | 38 | 29 |

Every row of a suite counts, even in tables that the query does not read. The row `none` is the cost of storing the tables, and `all` is the suite's 22 views together.
With three times the data on a still busier machine, inserts were up to a third slower, and deletes up to a half.

## Resharding

With 100 million scans held at 400,000 a second, where a replica used 8 cores, a standby pool with 40 cores for each replica took over in two minutes. One with 18 barely gained.
