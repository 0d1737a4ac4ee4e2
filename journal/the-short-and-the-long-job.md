# The short and the long job, against 0.4.0

**The question.** Much had changed since 72a31b1b, which is release 0.4.0, and most of it had been timed on a busy machine. What do the changes gain together on a quiet one, and what do they cost?

```sh
deltaflow bench --rate 400000 --barcodes --lateness 15 --retention 20 --warmup 25 --seconds 25     # the short job, also with --nodes 12
deltaflow bench --rate 400000 --barcodes --hold 200000000 --steady --live-parcels 16700000 --seconds 40 \
    --replan busiest --lookups 100 -- --memory 32GiB                                               # the long job
```

All runs are of release builds, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Every answer was right. Times are in milliseconds, and no run is left out.

## The short job

72a31b1b and 648b42d8 ran in turn, three times each. A run has one backlog.

| build | live p50, p99, worst | receipt p50, p99, worst | backlog | cores | steady and peak memory, MB | bytes a scan | load, million rows a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 72a31b1b, one process | 82, 122, 227 | 42, 71, 170 | 164 | 6.08 | 2,954, 3,190 | 124.2 | 1.90 |
| | 81, 119, 150 | 43, 74, 82 | 124 | 5.58 | 2,964, 3,119 | 128.5 | 2.69 |
| | 82, 119, 154 | 43, 72, 82 | 92 | 5.70 | 2,949, 3,209 | 126.5 | 2.80 |
| 648b42d8, one process | 128, 183, 208 | 73, 123, 130 | 80 | 4.02 | 1,960, 2,092 | 73.9 | 2.48 |
| | 127, 185, 196 | 73, 122, 131 | 95 | 4.05 | 1,961, 2,150 | 78.0 | 2.67 |
| | 126, 181, 193 | 73, 122, 131 | 100 | 3.99 | 1,929, 2,106 | 75.5 | 2.56 |
| 72a31b1b, twelve nodes | 95, 137, 184 | 50, 83, 96 | 140 | 14.70 | 7,249, 7,874 | 233.6 | 2.51 |
| | 97, 148, 197 | 53, 90, 110 | 160 | 14.34 | 7,364, 7,907 | 266.0 | 2.15 |
| | 92, 133, 156 | 50, 82, 98 | 152 | 13.97 | 7,178, 7,856 | 278.8 | 2.32 |
| 648b42d8, twelve nodes | 134, 189, 203 | 77, 128, 143 | 143 | 9.03 | 4,925, 5,417 | 150.5 | 2.33 |
| | 132, 189, 202 | 76, 128, 136 | 92 | 8.91 | 5,014, 5,480 | 150.1 | 2.68 |
| | 134, 190, 203 | 76, 128, 137 | 88 | 9.19 | 4,980, 5,401 | 151.2 | 2.26 |

During the second runs of 72a31b1b, the machine's cores waited 118 s in all for the host, where the other runs waited under 4 s.

## The long job

72a31b1b and d7d28c6d, which is before the last changes to the planner, ran in turn in an earlier benchmark. **The long job of 648b42d8 was not run in turn with 72a31b1b's.**
It ran after each of its own short jobs above, so its comparison with the other two builds is across benchmarks, and perhaps across hosts.

| build | live p50, p99, worst | receipt p50 | cores | resident, GB | bytes a scan | load, million rows a second |
| --- | --- | --- | --- | --- | --- | --- |
| 72a31b1b | 100, 305, 441 | 46 | 10.79 | 13.1 | 35.1 | 1.06 |
| | 96, 312, 390 | 44 | 9.41 | 13.3 | 35.4 | 1.09 |
| | 98, 294, 419 | 44 | 10.34 | 12.8 | 35.1 | 1.04 |
| d7d28c6d | 132, 193, 222 | 70 | 5.88 | 11.7 | 30.0 | 1.66 |
| | 130, 190, 212 | 71 | 5.52 | 11.7 | 29.9 | 1.66 |
| | 132, 192, 220 | 72 | 5.75 | 11.8 | 29.6 | 1.63 |
| 648b42d8 | 130, 188, 204 | 71 | 5.54 | 11.7 | 29.4 | 1.66 |
| | 131, 192, 216 | 72 | 5.53 | 11.7 | 30.1 | 1.78 |
| | 130, 188, 217 | 71 | 5.43 | 11.7 | 29.4 | 1.69 |

| the runs of 648b42d8 | receipt p99, worst | backlog p50, worst | lookup p50, p99, worst | peak memory, MB |
| --- | --- | --- | --- | --- |
| first | 121, 127 | 87, 88 | 3, 25, 40 | 11,742 |
| second | 124, 141 | 94, 119 | 3, 26, 44 | 11,795 |
| third | 124, 145 | 89, 114 | 3, 26, 39 | 11,827 |

## What they show

By the medians of the runs in turn, the short job takes 29% less CPU in one process and 37% less in a cluster, and about a third less memory. The long job of d7d28c6d takes 44% less CPU,
loads 1.6 times as fast, and has a p99 under 250 ms, which 72a31b1b missed. These runs cannot tell 648b42d8 from d7d28c6d on the long job.

**The cost is latency.** The median row is 34 to 45 ms later, a receipt 26 to 30 ms later, and the short job's p99 rose from 119 to 183 ms in one process and from 137 to 189 in a cluster.
That is what [longer ticks](the-tick-follows-the-load.md) are expected to cost, and they also save some of the CPU. No run here had both builds at the same length of tick, so none says how much.

The goals of 2.5 and 6.5 cores, and of 20 bytes a scan, are still missed.
