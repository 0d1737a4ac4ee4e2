# One probe for all runs

## The problem

With [runs in order of age](runs-by-age.md), a large arrangement has some fifty runs, and [each page had a filter](state-in-files.md). A scan is looked up about eleven times
under Marrow's views, counting its expiry. A new key must be ruled out of every run, and an expiring key is in the last run that is searched. With 100 million
barcodes held, probing filters took 27% of the process's CPU, and the workers were saturated at 150,000 scans a second while the disk was nearly idle.

## The options

| option | cache misses for one lookup | why, or why not |
| --- | --- | --- |
| A filter for each page, as before | about 115 | |
| A filter that takes one load | about 50 | The cost still follows the number of runs, and it takes 8 more bits a key. |
| Fewer, larger runs | about 30 | The runs at both ends of the list must fit in memory, and they would not. |
| Marking superseded rows, so that a search may stop at any run | few, if the key exists | A new key, and any arrangement with several rows to a key, still needs every run. |
| A bit-sliced Bloom filter in front of the pages' filters | about 10 | It is a second structure, and cannot be rebuilt after a restart without reading every page. |
| One directory from a key's hash to its runs (chosen) | 3 | It replaces the filters, and takes about as much memory. |

The counts are by arithmetic. Only the first and the last were built.

A directory must serve snapshots of any age while it changes. Its entries are only hints, so adding one harms no reader, and an entry is removed only once nothing refers
to its run. Adding a run rewrites the whole directory, so runs are added a sixteenth at a time. Until then a run keeps its pages' exact indexes in memory, as all runs did in the first
version.

At first the directory was not saved. A restart loaded every page's index and listed every key again, which takes time in proportion to the state on disk. A checkpoint now saves each stripe that has
changed, and the indexes only of the runs that are not listed. A restart therefore reads what was in memory, and no more. The price is that the whole directory is written each time that a sixteenth has been added.
With 125 million scans held in 4 GiB on an 8-core VM, every view was fresh 28 s after `kill -9`, and 15 s after it once arrangements [expired their own rows](self-expiring-arrangements.md). We did not time the first design at that size.

## The first result was disappointing

The directory alone saved a tenth of the CPU, where a quarter was expected. One probe took 350 ns. A small C program then timed random reads of 3 GiB:

| ns a read | each depends on the last | independent, in a short loop | independent, 50 instructions apart | the same, prefetched |
| --- | --- | --- | --- | --- |
| a busy 32-core VM | 504 | 54 | 85 | 52 |
| the same, with huge pages | 269 | 9 | 30 | 10 |
| two 8-core VMs | 458, 511 | 28, 34 | 58, 123 | 39, 47 |
| the same, with huge pages | 333, 323 | 18, 20 | 68, 76 | 46, 30 |

We had assumed 100 ns for a miss. We had also assumed that reading a value early is as good as prefetching it. But a load stays in the processor's window until it completes, so a loop
that decodes bit-packed fields keeps only a few in flight. And the path from a page to its row had five dependent links that nothing warmed at all. Each link
is now prefetched for a whole batch before the next is followed.

## Three more things that the profile showed

**Retractions stopped being pushed down.** A parcel's scans expire over a minute, so several runs in a row have retractions for it. A retraction could not pass a run that had its key. So once one run had not been split,
nearly all later retractions were stuck behind it, and those runs were not split either. The scans' arrangement grew from 1.4 to 1.9 GB in a minute and a half. The order matters only where a key has
one row, so elsewhere a retraction now passes the newest runs. In the test, the most that is stored for 120,000 live rows fell from 221,700 to under 150,000.

**Decoding barcodes took 5%.** Each character was looked up in the page's alphabet. A character is now its distance from the least at its position, and eight are unpacked by three shifts.
Digits still take four bits, and digits with capitals six. Marrow's alphabet of 32 characters takes six in place of five, which is most of why state grew by an eighth.

**Runs were too coarse.** A run did not retire below a thousandth of the budget, so an arrangement of manifests had only seven runs, and a quarter of it was hot. More runs now cost a lookup nothing, so the floor is four times lower.

## Measurements

`deltaflow bench --hold 100000000 --steady --barcodes --rate 100000 --seconds 180 -- --workers 6 --memory 4GiB`, on two 8-core VMs that also made the load. Each ran both builds, in opposite orders.
The figures are those of the second minute, and the answers were right.

| build | VM | p50, p99 and worst, ms | cores | of which operators | state, MB |
| --- | --- | --- | --- | --- | --- |
| filters | first | 114, 541, 639 | 5.26 | 4.19 | 7,119 |
| directory and prefetching | first | 86, 364, 442 | 4.23 | 2.58 | 7,953 |
| filters | second | 181, 524, 632 | 5.19 | 4.28 | 7,053 |
| directory and prefetching | second | 124, 521, 653 | 4.50 | 3.26 | 7,978 |

On the second VM the new build's p99 was worse in the first and third minutes: 707 and 656 ms, against 608 and 545.

## What did not help

- **jemalloc** in place of mimalloc. Of 3.8 to 3.9 GB resident, 2.9 to 3.1 were live, against 2.9 to 3.2 of 4.1. It loaded the history more slowly.
- **More memory.** Before the prefetching, a budget of 14 GiB, in which nothing was evicted, took as much CPU as one of 4 GiB.

## What is left

- At 150,000 scans a second these VMs were saturated, and the builds before the prefetching then fell further and further behind. Checkpoints wait for lagging views, so pages were evicted before they were saved, and reads from disk grew fivefold.
- A quarter to a third of the resident memory is free space that the allocator holds.
- Each scan causes 700 to 900 bytes of writes, since a checkpoint saves every run that lives for a few seconds.
