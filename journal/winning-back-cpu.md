# Winning back CPU after two changes

**Problem.** [Fingerprint filters](state-in-files.md) and [joining dimensions last](dimensions-are-joined-last.md) made Marrow's 600 views dearer than they were at `ca97f49`.

**How we knew.** We ran `deltaflow bench --rate 200000 --warmup 12 --lateness 8 --retention 10 -- --workers 6` for 13 or 15 s on quiet 8-core VMs, in turn with the old
program, and used `perf` and the operators' times in `/metrics`.

| build, each with the changes above it | cores | cores of the old program in the neighbouring run |
| --- | --- | --- |
| fingerprints compared without a branch, and confirmed by the index if the page is in memory | 3.90 | 3.21 |
| the cache of hot keys probed by hash, and verified by column | 3.84 | 2.88 |
| no top 25 for each route in a view that reads no column of the routes | 3.44, 3.49 | 3.08, 2.90 |
| bitmap probes inlined, and an index's blocks loaded in a loop of their own | 3.14, 3.32, 3.50, 3.51, 3.32 | 2.90, 2.91, 3.02, 3.17, 2.82 |

The last row is 13% above the old program on average, so the goal was missed. The old program alone varies by 14%, so only the third change is clear from these figures.
The others were judged by their functions' samples, of about 25,000 in all. The cache's probe loop had 887, and its replacement has about 470 in the functions that `perf` names.

**The largest cause was one view.** `heaviest_at_national_hub` keeps the 25 heaviest parcels. It had become a top 25 for each route, in two phases, which took 3.0 of the
operators' 26.7 s on a shared machine. A top-k reads all the winners of each group that changes, and with thousands of groups that is 25 rows for nearly every change. Such a view now joins
the routes' keys first, and its join and top-k take 0.6 of 30.3 s. A changed route still costs it nothing, but an inserted or deleted route costs that route's parcels. A view that reads
the dimension keeps the top-k for each key, at the same high price.

**Wrong guesses.**

- We suspected the two views that compare a scan's hub with its route's ends. Together they take about 4% of the operators' time.
- We blamed the instructions that compare fingerprints. The samples lie on the loads, so the cost is cache misses, and a cheaper comparison gained little.
- We expected one wasteful caller of the allocator. No call stack has more than 3% of its samples, and nine tenths of the time in its fast path is a cache miss on the new block.

**What is left.** A key that is found now costs the filter's one or two cache misses on top of the index's, where one bitmap used to serve as both. Scans also make more lookups than before.

## At the full rate, on a quiet machine

`ca97f49` and `4bcb840a` took turns on a quiet virtual machine with 32 AMD EPYC cores. Each ran its own `deltaflow bench --rate 400000 --seconds 25`, with `--warmup 10`,
or with `--warmup 25 --lateness 15 --retention 20` for expiry. All answers were right, in the 22 views that the old program checks and in all 600 of the new one.

| load | commit | p50, ms | p99 | worst | cores |
| --- | --- | --- | --- | --- | --- |
| one process, nothing expiring | `ca97f49` | 74, 71, 75 | 108, 104, 111 | 115, 122, 121 | 4.30, 3.94, 4.41 |
| | `4bcb840a` | 75, 78, 80 | **110, 115, 119** | 127, 137, 141 | **4.65, 4.99, 5.26** |
| one process, rows expiring | `ca97f49` | 79, 83, 82 | 111, 118, 117 | 141, 137, 163 | 5.82, 6.43, 6.40 |
| | `4bcb840a` | 80, 80, 86 | 116, 114, 122 | 129, 127, 127 | 5.77, 5.89, 6.52 |
| 12 nodes, nothing expiring | `ca97f49` | 80, 83, 82 | 121, 123, 123 | 158, 134, 152 | 10.57, 11.15, 11.05 |
| | `4bcb840a` | 84, 89, 89 | **127, 136, 139** | 139, 166, 179 | **11.50, 12.51, 12.17** |

With rows expiring, the two are level within the noise. **Without expiry the new program is still worse**: by the medians it takes 16% more CPU in one process and 10% more on 12 nodes, and its p99 is
7 and 13 ms longer. We aimed for 6 cores with expiry, which two runs of three met, and for 9 on 12 nodes, which is missed by 3.2. These runs were not profiled.

With its defaults, one process now keeps up with 2,000,000 scans a second, though not within 250 ms. Each run measured 20 s on 32 cores, and its answers were right.

| commit | load | p50, ms | p99 | worst | cores |
| --- | --- | --- | --- | --- | --- |
| `c5123ca3` | 400,000 a second, rows expiring | 81 | 116 | 137 | 6.33 |
| `c5123ca3` | 1,600,000 a second | 197 | 407 | 476 | 14.0 |
| `c5123ca3` | 2,000,000 a second | 378 | 614 | 674 | 14.2 |
| `4bcb840a` | 2,000,000 a second | 260, 446, 286 | 451, 750, 471 | 509, 805, 506 | 14.9, 14.7, 15.3 |
