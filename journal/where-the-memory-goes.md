# Where the memory goes at size

## The problem

With 125 million barcoded scans held in 4 GiB, only 0.9 GB was left for caching pages. Of the rest, 1.06 GB was state that cannot be evicted, and 1.8 GB was no state at all.
In 2.5 GiB the same load read up to 850 MB a second, and went on at a third of the speed. The goal is 500 million in 8 GiB, which is a worse ratio than either.

## How we knew

We used mimalloc's heap profiler, its counts of pages by size class, and a temporary allocator that counted live bytes. The load was
`deltaflow bench --barcodes --hold 25000000 --rate 200000 -- --workers 6 --memory 3GiB` on a VM of 8 cores. This is one moment after 90 s, in MiB:

| what | size |
| --- | --- |
| pages that can be evicted | 817 |
| directories, indexes of unlisted runs, and the headers of pages | 440 |
| everything else that is live, most of it the views' last minute of changes | 512 |
| rounding and free space inside the allocator's pages | 857 |
| the program, stacks, and free memory that has yet to be given back | 173 |
| resident | 2,799 |

The allocator's pages hold 1.3 times the live bytes even while state only grows. Once pages are being evicted, that rises to 1.6 for blocks of 10 to 80 KB, which is the size of a page's rows.
A backlog or a compaction briefly needs 200 to 300 MiB in blocks of other sizes. An evicted page leaves a hole that cannot serve those, so much more than that is evicted, and the next burst comes before the holes have filled.

## What we tried

Each row is one run, and gives the mean of six to eight readings.

| change | state in memory, MiB | what it costs |
| --- | --- | --- |
| none | 1,284 | |
| no huge pages | 1,226 | |
| give freed memory back at once | 1,472 | 5.0 cores in place of 3.8, and twice the p99 |
| never take an abandoned page back | 1,276 | |
| any thread may take one back | 1,134 | |
| none, in the build that counted bytes | 1,317 | |
| in that build, evict nothing until the target is passed by a 32nd of the budget | 1,432 | the process is larger by about as much |

None was adopted. Neither was [jemalloc](one-probe-for-all-runs.md#what-did-not-help).

**Wrong guess.** We expected smaller aged runs to shrink the pages in use. With runs of a 256th of an arrangement in place of a 96th, the load read about twice as much and had not caught up with the clock after 22 minutes,
where the usual size took 11. The two ran on different VMs, so the test is weak.

## A quarter of the goal

These runs had [self-expiring arrangements](self-expiring-arrangements.md), six workers on a VM of 8 cores, and a quarter of the goal's rate and history:
`deltaflow bench --hold 125000000 --steady --barcodes --rate 100000`. Each row is one run, and wherever it ended its answers were right.

| `--memory` | live parcels | p99 and worst of each minute, ms | cores | read, MB a second | peak resident |
| --- | --- | --- | --- | --- | --- |
| 4 GiB | 500,000 | 114 and 209; 123 and 218; 129 and 247 | 3.6 | 22 | 1.02 times the budget |
| 2.5 GiB | 500,000 | 3,863 and 4,186; 916 and 1,288; 982 and 1,160 | 4.9 | 360 | **1.21 times the budget** |
| 4.5 GiB | 25 million | The load fell to 108,000 rows a second, and was stopped. | | 790 | |

So 500 million scans should hold in 16 GiB, and will not in 8. Parcels that live for as long as the whole history are far from holding. Each scan then reads a page of about 30 KB for one row of it.

## What is left

About 8 bytes for each scan cannot be evicted. So a budget of less than about a sixth of the state is not kept, and a whole day needs some 170 GB for its two replicas before any page is cached. These would help most, by arithmetic:

- **Store a `DISTINCT` by a leading column.** The count of distinct parcels by hub and hour has a key for nearly every scan, which is half of all directory entries. Stored by parcel, with a limit on the rows
  under one key, it would have a twelfth as many, and a quarter of its bytes.
- **Cut pages to one size in bytes,** so that any hole can take any page, and nothing is lost to rounding.
- **Keep the headers and the directory of cold runs in pages of their own.** Only that would make the budget hold however large the state grows.
