# Slabs in little memory

## The problem

The small benchmark should have a p99 of 250 ms in 1 GiB:
`deltaflow bench --barcodes --hold 24000000 --steady --live-parcels 2000000 --rate 20000 --seconds 60 -- --memory 1GiB --workers 4`.
It does not. This entry has what was gained on the way, and what still takes the memory.

The scans took about 20 bytes each, where [we had expected 11.7](slabs.md#wrong-guesses). We printed the runs of one worker at a quarter of the size. They came to only 14 bytes:

| part | bytes for a scan | why |
| --- | --- | --- |
| coded rows | 8.8 | A row has about 59 bits, and its index 1.3 bytes. The 24 slabs were 43 runs, since coded runs were never merged. |
| runs of keys, with their directory | 3.6 | There were 43 of these too, and only the newest 25 gave out ids. So live keys got second ids. |
| rows that kept their keys | 1.5 | A part of less than a quarter of a slab was never coded. |
| in no run | 6 | While the table was still small, its queue had chosen to sort a third of the retention ahead. Each loaded row of that third was then kept by time as well. |

**Wrong guess.** We had blamed the uncoded rows, and taken them for a fifth. They were a fourteenth.

## The changes

1. **The queue starts over** once the stream is large enough for slabs, if it had sorted far ahead.
2. **The later parts of a slab are coded** from a sixteenth of it, and its coded runs are merged. A run of keys gives out ids until its own slab expires.
3. **Extracts.** The benchmark holds less than an hour, so its `DISTINCT` by hour looks in every slab at every tick. It needs 6 bits of a row, and a cold page now leaves those in memory.
4. A tally that is still being taken is given up after 10 s without a change, since its scan kept old runs alive.
5. A new run is cut before the runs of an old slab join it. Its slab is judged by a random row, which was sometimes a late one, and a whole old slab was then written again for a few rows.
   The test that old pages stay as they are failed 3 times in 200 for that reason.

Each figure is one run. Bytes and counts are firm. The machine was shared, at a load of 25 to 100 on 32 cores, so times are rough.

| change | measure | before | after |
| --- | --- | --- | --- |
| 1 alone | bytes kept by time for a row, in the unit test of a fast load | 4.2 | under 2 |
| 2 alone | rows that keep their keys, in that test | 19% | 8% |
| 1 and 2 | bytes for a scan, in the whole benchmark | 18.5 | 14.3 to 14.6 |
| 3 alone | bytes read by a repeated lookup, in the unit test | 2.1 MB | 0 |
| 1 and 3, with [key tables](key-table-memory.md) that stay tables | bytes that the `DISTINCT` reads for a row, 21 million rows into the load in 1 GiB | 8,200 | 1,000 |

The next table is the whole benchmark. That build also had [sweeps](sweeps.md), and no schedule of expiry for keyed tables. The answers were right in each run that ended.

| `--memory` | machine's load | p99, ms | state, bytes a scan | read for a scan | written |
| --- | --- | --- | --- | --- | --- |
| 2 GiB, [before](slabs.md#measurements) | 25 | 490 | 56.3 | 106 | 828 |
| 2 GiB | 27 | 91 | 39.6 | 107 | 1,753 |
| 2 GiB, with `--no-hints` | 27 | 87 | 69.7 | 561 | 1,913 |
| 1.5 GiB | 90 | 667 | 37.7 | 247 | 916 |
| 1.25 GiB | 90 | 2,480 | 37.0 | 8,900 | 1,418 |
| 1 GiB | 15 to 40 | The load had not caught up with the clock after 12 minutes. | 36.6 | 9,500 | 1,100 |

Of the bytes written in 2 GiB, about a quarter were the operators' state. We did not find out why the rest is more than in 1.5 GiB.

## Why 1 GiB does not hold

The pages in use come to about 170 MB: 75 of keys, 30 of extracts, and the slabs at both ends. A sampling allocator showed this during the load, in MiB, with 14 million rows loaded:

| what | size |
| --- | --- |
| key tables, with their undo logs | 250 |
| the views' last minute of changes | 120 |
| pages' rows | 55 |
| indexes, directories and the tally | 85 |
| all else that is live, such as input, compaction and the sums' caches | 245 |
| the allocator's slack, the program, and the sampling itself | 275 |

A burst of the load takes the process over its budget. Pages are then held to a sixteenth of the budget for minutes, and input is slowed for 12 s at a time.
Evicting them gives little back to the system: in 1.25 GiB the process took 1,264 MiB with only 502 of state in memory.

## Options that were not taken

- **A slab's number in each entry of the tally.** A lookup would search one slab and not 24, but the tally cannot spill and would double.
- **Searching the nearest slabs first.** A parcel's hubs are drawn at random, so a duplicate is no likelier to be near.
- **Pages of 512 keys.** By arithmetic a tick would read a third of the bytes, in a quarter more reads.
- **Dropping the tally when memory is short.** That frees 50 MB, and more than doubles the lookups.

## What is left

- A barcode is held three times: in two key tables, and in the runs of keys. Sharing the ids would free about 100 MB that is in constant use.
- Without hints the scans are also kept by time, at 17 bytes each, nearly all on disk. Two more copies of the manifests, of 200 MB, are in constant use.
- A top-k keeps all its losers, which is about 4 bytes a scan.
