# Making the key table win

## The problem

[The first key table](key-table.md) was right, but in the whole engine [it gained no CPU](key-table-wiring.md#what-it-does-to-time), so it stayed behind a switch. Its last commit is 22b5ea65.
A profile of Marrow with barcodes and the switch on showed why. Finding keys took 13% of the process: 6.7% in the search of the ordered index, 3.4% in unpacking whole rows, 2.2% in comparing barcodes
that lay outside their slots, and 1.1% in its leaves. And its callers still sorted, ranked and grouped every batch as runs need, so a top 1 sorted each of its rows and copied it five times.

## How it was measured

The machine had a load average of 100 to 200 on 32 cores throughout, and the speed of one program varied by a factor of two from minute to minute. So two builds ran **at the same time** on neighbouring cores, and only such pairs are compared.
Even they can differ by a third, which the maps' time shows. Unless a table says otherwise, each figure is of one pair. Measure again on a quiet machine. The checksum of all output was the same in every pair.

`operators --workers 1 --rate 32500 --barcodes --retention 20 --warmup 22 --seconds 15` gives one worker a twelfth of the main job.

## The options

| decision | chosen | others, and why not |
| --- | --- | --- |
| index | A hash table of tags and ids for each range of about a thousand ranks. A probe reads one line of it, and it takes about 8 bytes a key. | One hash table. It has no order for slices, ranges and images, and grows all at once. A hash table beside the ordered index would take 18 bytes a key and two insertions. Rows inside the hash table would spare a miss, but a third of every slot would be empty, and the undo log needs ids that stay. None of these was built. |
| keys that share a rank | Nothing special: the hash is seeded, so they make one large segment. | The ordered map beside the index, which is gone. |
| short strings | Two words of the slot, with the low bits that all rows share left out. | Cells outside the slot, which cost a third miss and a call to compare. |
| reading | A probe gives a reference to the packed row, and only the columns that are read are unpacked, one column at a time. | Unpacking each row into words first. |
| the writers | One operation, `Arrangement::revise`: it finds the rows of distinct keys in any order, and the operator says for each whether to keep, replace or delete. Runs have it too, so each operator has one path. | Sorted groups for both. |
| joins | Changes are probed as they come, and columns are appended. They are grouped only for runs, or if the matches are wide. | Sorting in the node that is read, which every change paid for. |
| a keyed table's schedule | Whole rows, as with runs, so that a table can [turn into runs](key-table-memory.md) at any moment. | Only keys. After the table had spilled, each expiry would have been a read from disk. |
| sums, and a top 1 with losers | They stay in runs, behind caches of their own. | A key table for each, as the switch allowed. Packed slots are too slow for a sum. |

## What each step gained

**The index, the strings and the end of sorting** (75bb4def) were built together, so we cannot say what each of the three gained. Figures are cores, against runs.

| operator | runs | key table |
| --- | --- | --- |
| latest scan of each parcel | 0.041 | 0.029 |
| top 1 by hub, hour and parcel | 0.052 | 0.044 |
| scans joined to manifests | 0.037 | 0.021 |
| scans without a manifest | 0.033 | 0.017 |
| latest scans joined to manifests | 0.023 | 0.013 |
| manifests without a scan | 0.010 | 0.006 |
| two joins of latest scans with runs, which now each sort | 0.012 | 0.017 |
| maps, which did not change | 0.061 | 0.061 |
| the worker | 0.65 | 0.55 |
| the merge thread, in seconds | 3.31 | 2.04 |

| later step | what it gained by itself |
| --- | --- |
| A probe asks for each link some keys ahead, in place of bursts of prefetches. | Nothing: 6,840 samples against 6,330, in a pair whose other work differed by about as much. It is kept because the next steps were built on it. |
| A deletion sets one bit, and an old row is unpacked only if it is logged. | Writes and upkeep went from 2,360 samples to under 2,000. |
| A guide of equal cells finds a key's segment. | The bisection of the fences had been a third of a probe's samples, and is gone from the profile. But a probe became only about a tenth faster, since the bisection had been hiding waits for memory. That tenth is inferred from counts, as the plan changed between the two builds. |
| Joins that probe with the very same column share one search. | The anti join of scans went from 0.94 of the inner join's time to 0.43. |
| An outer join no longer sorts its right changes, and a few departures no longer force a sort. | Not measured by itself. |

`key_table --ticks 300 --rows 4000`, in ns. The designs take turns at every tick. The runs' figures now include the sort that they need.

| keys | design | load | update | probe | bytes a key, loaded |
| --- | --- | --- | --- | --- | --- |
| 4 million barcodes | runs | 624 | 1,539 | 662 | 20.6 |
| | key table | 496 | 563 | 232 | 32.5 |
| | bare hash table | 170 | 219 | 103 | 99 |
| 4 million serial numbers | runs | 126 | 1,166 | 461 | 12.9 |
| | key table | 286 | 453 | 163 | 26.0 |
| | bare hash table | 188 | 224 | 108 | 99 |
| 5,000 barcodes, ticks of 2,000 | runs | 107 | 559 | 180 | 20.5 |
| | key table | 344 | 272 | 83 | 61.3 |
| | bare hash table | 42 | 84 | 46 | |

So a probe is now 1.5 to 2.3 times the bare table's, where it was 7 to 10 times. The bare table has one miss and ours has two, and over half of a probe's samples are on its loads and prefetches.

A range must read whole segments, so a range first probes for its 129 nearest keys by hash. In µs:

| range | runs | key table |
| --- | --- | --- |
| ten serial numbers | 14 | 6 |
| the first ten rows from a serial number on | 21 | 11 |
| the first ten rows from a barcode on, of 4 million | 60 | 96 |
| the same, of 5,000 | 11 | 26 |

## Wrong guesses

- We expected a probe of about 40 ns in the engine. It took 120 to 290, as the machine's load varied. A batch has a few thousand keys, and a hundred other operators run before the next, so even the fences and the blocks' headers are cold each time.
- We expected to gain on every workload. On the recording `depot`, whose keys are serial numbers, the first three seconds' runs are small and searched in order. There the worker gained nothing that we could measure, before the guide and the shared probes, and the merge thread a third.

## What it costs, and what is left

- **Memory.** A slot has the key and a link of 4 bytes, and the index adds 8. `manifests` with its schedule takes 71 bytes a parcel where runs took 51, and the latest scans 40 where they took 27.
  The goal was 47 for both. That needs one index and one key for both, and expiry by a sweep in place of the schedule, which is nearly half of `manifests`. The clock reads that schedule to divide a leap into steps, so it cannot simply be dropped.
- Serial numbers load at less than half the speed of runs, and a limited range of sparse keys is slower.
- A dimension that is broadcast is an `Arrange` of a table, and so still in runs. It would need to know that its key is unique, and to take a replacement whose halves come in different parts.
- An image costs the checkpoint's thread about 530 ns for each update of a large table, which is now as much as the update.
