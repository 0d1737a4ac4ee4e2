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
