# A read of one row cost a dataflow and a scan of the table

**Problem.** Every query was a temporary dataflow. `SELECT ... WHERE id = 7` was planned, installed on every worker, filled from the whole
table and dropped, and it wrote to the log on the way. So did `UPDATE` by key. An application could subscribe to DeltaFlow, but it needed
another database to show one parcel.

**Options.** These were weighed, and only the choice was built and measured.

| question | option | why not, or what it costs |
| --- | --- | --- |
| who evaluates | a second executor, for simple queries | its semantics would drift, and every new feature would need writing twice |
| | **probes find a superset of the rows, and the ordinary operators run once over them** | the planner only has to be safe, and a join or a window is as right as it is in a view |
| who reads a table's index | the worker that owns it, between steps | a lookup waits for a long step, and a cold page delays a tick |
| | **the caller's thread, from a snapshot that is published at each tick** | runs that were merged are kept a second longer |
| where a view's index is | in the workers, after the view's last operator | a message for each read, a failover, and state in every checkpoint |
| | **in each gateway, built from its feed** | memory in each gateway, and a rebuild when it starts |
| a slow or lost replica | wait for it to be declared dead | a paused process costs a timeout |
| | **ask the other after 8 ms** | a cold probe is sometimes made twice |
| the age of a stale read | the commit time against the gateway's clock | a wrong clock hides staleness, and an idle log looks stale |
| | **the time since the gateway asked for a head that the answer includes** | the head is read every 50 ms while such reads come |
| pages | a snapshot held for the cursor | state in one gateway, which a client can pin |
| | **a position in the order, with each page at its own time** | a row that changes meanwhile may be missed or repeated |

The oracle runs generated lookups beside its views. It found one bug: the window operator's empty output had no columns, which a
dataflow had never looked at.

## On small machines

These figures are from virtual machines of 8 cores, whose host was shared. The same `pgbench` run gave 26,000 and 83,000
lookups a second within one minute, so only figures that were taken in turn can be compared. The view has 10 million rows and is read by
its key, with `pgbench -M prepared` on the same machine. Its index took 1.8 s to build.

Five rounds of 5 s were taken in turn, with 32 clients, and with each server confined to the same four cores:

| | median a second | range |
| --- | --- | --- |
| PostgreSQL 15, a table's primary key | 31,500 | 30,000 to 43,000 |
| DeltaFlow, a view's key | 28,600 | 20,700 to 38,700 |
| DeltaFlow, a table's primary key | 26,500 | 23,200 to 31,900 |

Next, the same server also ran Marrow's 600 views at 400,000 scans a second. It was built with four async threads, which is the default from 13 cores.
Marrow's own freshness had a p99 of 548 ms in this run. The aim was 50,000 lookups a second, with a p99 of 5 ms if stale and 150 ms by default. **Both p99s were missed.**

| reads | a second | p50 ms | p99 ms |
| --- | --- | --- | --- |
| stale, paced, in pipelines of ten (times are of a whole pipeline) | 50,000 | 1.0 | 14 |
| stale, 128 clients, unpaced | 68,000 | 1.5 | 6.4 |
| default, paced | 5,000 | 17 | 206 |
| default, 3,000 clients, unpaced | 28,000 | 103 | 217 |

A default read waits for the views to reach the head of the log, so its tail follows theirs.

`deltaflow bench --lookups` reads one parcel's scans over HTTP, and checks each answer. Each cluster was on one machine, with the benchmark.

| engine | scans a second | scans held | lookups a second | reads | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 12 nodes | 50,000 | 2 million | 1,000 | stale | 2 | 20 |
| 12 nodes | 50,000 | 2 million | 1,000 | default | 6 | 49 |
| 16 nodes, 3 shards | 50,000 | 2 million | 1,000 | stale | 4 | 49 |
| one process, in the run above | 400,000 | up to 79 million | 100 | default | 13 | 104 |

## On a quiet machine

The machine had 32 cores, and ran the engine, the main job at 400,000 scans a second, and the clients. Each figure is from one run.
`bench/scripts/lookups.py` reads a view of 10 million rows that gets 1,000 changes a second, and checks each answer. Paced lookups are timed from when they were due.

**Problem.** Beside the main job, a process answered 42,000 lookups a second at most, and the job's own p99 rose to 448 ms. A lookup cost
about 90 µs, and all connections shared the four async threads that also acknowledge batches and deliver changes.

| option | outcome |
| --- | --- |
| make a lookup cheaper | The profile is flat: a third is the kernel, and the largest other entry, allocation, has 5%. |
| more async threads | Not built. Enough lookups would still make every view late. |
| **a second runtime for PostgreSQL connections, of up to 12 threads** | Chosen. It starts with the first such connection. |

| engine | threads | reads | a second | p50 ms | p99 ms | p99 of the main job, ms |
| --- | --- | --- | --- | --- | --- | --- |
| one process | shared | stale, paced | 46,800 | 385 | 1,178 | 448 |
| | | default, paced | 30,500 | 3,750 | 6,393 | |
| | | stale, unpaced | 41,700 | 1.4 | 5.4 | |
| one process | their own | stale, paced | 50,000 | 0.5 | 4.7 | 125 |
| | | default, paced | 49,900 | 10 | 43 | |
| | | stale, unpaced | 130,800 | 0.4 | 1.2 | |
| 12 nodes, through one gateway | shared | stale, paced | 40,000 | 1,289 | 2,354 | 322 |
| | | default, paced | 33,100 | 2,369 | 4,392 | |
| | | stale, unpaced | 36,000 | 1.6 | 5.4 | |
| 12 nodes, through one gateway | their own | stale, paced | 50,000 | 0.9 | **8.7** | 196 |
| | | default, paced | 49,800 | 47 | **884** | |
| | | stale, unpaced | 90,600 | 0.5 | 3.8 | |
| one process, again | their own | stale, paced | 50,000 | 0.4 | 4.0 | 123 |
| | | default, paced | 50,000 | 10 | 41 | |
| | | stale, unpaced | 128,900 | 0.4 | 1.5 | |
| 12 nodes, through both gateways | their own | stale, paced | 49,900 | 0.8 | **8.6** | 249 |
| | | default, paced | 49,900 | 52 | 141 | |
| | | stale, unpaced | 87,900 | 0.5 | 4.7 | |

The last two runs leave out the first 6 s of each measurement, and the others the first 2 s, since `pgbench` blocks while each of its 4,000 clients prepares
its statement. So the fall from 884 ms may be due to that as much as to the second gateway. **The cluster misses the p99 of 5 ms for stale reads.** Its 24 worker threads all
wake at each tick, on the cores that the gateways and `pgbench` need too. That is the likely cause, but a gateway with cores of its own was not measured.

With the main job stopped, each server was confined to the same four cores, with 32 clients. These are medians of two or three turns of 4 s.
The script confines DeltaFlow after it has started, so the second row has twelve threads on four cores, which probably explains the loss.

| threads | PostgreSQL 15 | DeltaFlow, stale | DeltaFlow, default |
| --- | --- | --- | --- |
| shared | 61,200 | 58,300 | 47,600 |
| their own | 62,900 | 48,900 | 38,000 |

**With 534 million scans held**, one parcel's scans came back over HTTP with a p50 of 3 ms, a p99 of 10 ms and a worst of 28 ms. All 30,000 answers were right,
and the main job's p99 was 239 ms. The state was 24 GB, the process held 10 GB, and the page cache was dropped every 2 s. The disk was virtual, so its host may have cached it.

```sh
deltaflow bench --rate 400000 --hold 500000000 --processes 4 --warmup 20 --lookups 500 --lookup-staleness 1000 -- --workers 20 --memory 10GiB
```

## What is left

- Reads over HTTP are planned each time, and share the async threads with batches.
- A query that reads whole tables is still a dataflow, and in a cluster with shards it still goes through the log.
- Prepared writes are bound and planned for each execution, as is a query whose `LIMIT` is a parameter.
- A table's own index on a text key or on several columns serves only equality.
- A table with a `partition_by` is held by that key in the workers, even if no view needs its rows.
- An `UPDATE` by key still waits for its commit: 51 ms for one client, in a table of 10 million rows.
- An index of a view is a second copy of it in each gateway, even if the view's content is sorted in the same order.
