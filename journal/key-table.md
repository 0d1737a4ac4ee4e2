# The key table

## The problem

State with one row for a key was kept in runs. A probe searches every age of the key, an update sorts and packs its row and then merges it several times, and a superseded row stays until
a merge meets it. With parcels that are scanned for hours, `latest_scans` held 22 million rows for 4 million parcels and took 44% of the operators' time. A spike that changed
rows in place needed about 100 ns for an update, 75 for a probe and 47 bytes a parcel, but it had fixed columns, a hash index of a fixed size, no text and no chunks.

This entry is about the present rows, in the first design. [A later one](key-table-by-hash.md) replaced the index and made the table the default. See also [earlier times](key-table-earlier-times.md) and [images](key-table-images.md).

## How it was measured

These times are of the table alone. In the whole engine, on an idle machine, [it gains no CPU yet](key-table-wiring.md#what-it-does-to-time).

`cargo bench --bench key_table`, built with the `quick` profile. Rows have the seven columns of a manifest, and keys are 60-bit barcodes. A tick has 20,000 upserts, of which 8% delete and 8% are new keys,
and as many probes of the time before it. Half of both follow Zipf's law. The designs take turns at every tick, and the checksums of their answers must agree.
An update takes a chunk and returns the chunk of old and new rows. The runs' merges on other threads are counted.

**The machine was badly crowded**, with a load average of 100 to 300 on 32 cores, so caches were shared and often cold. Figures are ns of CPU, as the range of three seeds. Trust the ratios and the bytes, and measure the times again on a quiet machine.
The *bare hash table* shows what that machine allowed: a row to a cache line, prefetched, with no order, growth, packing or earlier times.

| keys | design | load | update | probe | worst tick, ms | bytes a key, loaded |
| --- | --- | --- | --- | --- | --- | --- |
| 20 million barcodes | runs | 1,490 to 1,520 | 3,340 to 3,490 | 1,870 to 1,940 | 62 to 73 | 20.6 |
| | **key table** | 1,500 to 1,530 | **1,390 to 1,500** | **560 to 670** | 38 to 51 | 28.9 |
| | bare hash table | 330 | 390 to 400 | 60 to 63 | 12 to 21 | 97 |
| 4 million barcodes | runs | 840 to 1,040 | 1,900 to 2,060 | 980 to 1,140 | 34 to 41 | 20.6 |
| | **key table** | 1,110 to 1,260 | **1,030 to 1,170** | **390 to 450** | 28 to 34 | 27.6 |
| | bare hash table | 270 to 290 | 320 to 370 | 51 to 59 | 10 to 11 | 101 |
| 4 million serial numbers | runs | 130 | 1,500 to 1,620 | 760 to 830 | 28 to 36 | 12.9 |
| | **key table** | 470 to 570 | **850 to 890** | **380** | 23 to 25 | 22.7 |
| 50,000 barcodes, ticks of 4,000, one run | runs | 310 | 770 | 300 | 7 | 20.6 |
| | key table | 680 | 740 | 290 | 9 | 28.7 |

So at size it is 2.3 times as fast as runs for an update and 3 times for a probe. **It is still 3.7 times the bare table for an update and 10 times for a probe**, so the roofline has not been reached.
It gains nothing on a small table, it loads serial numbers four times more slowly than runs do, and it is larger than freshly merged runs. Of its 28 bytes about 10 are the index, 4 the link to the undo log, and 14 the row.
Runs grew from 20.6 to 27.1 bytes in 100 ticks with 4 million keys. The key table stayed at 30.4 through 400 ticks with images, and without images it also holds up to 8 bytes a key of changed keys.

## The options

| decision | chosen | others, and why not |
| --- | --- | --- |
| index | Leaves of up to 64 ranks under two levels of fences. An entry has as many bytes as its leaf needs, and a key that is its own rank is stored nowhere else. | A hash index. Slices and range lookups need the order of ranks, so it would need a second structure. Fixed entries of 12 bytes would take about 18 bytes a key, by arithmetic. |
| keys that share a rank | An ordered map beside the index. | Comparing each of them, which a client could make quadratic. |
| a row that does not fit its block's widths | It is kept unpacked, and the block is packed again once a 32nd of it is. | Packing again at once, as the spike did. A later timestamp outgrows all blocks together, so one tick would pack the whole table. This is reasoned and was not timed. |
| text | A dictionary of the first 1,024 short strings of a column, and pools of cells by size for the rest. | A heap for each block, which must be compacted, and from which old versions must be copied. It would suit spilling better. |
| where the key is | In the slot with the row, so that one miss reads both. | Apart from the rows, as several groups of columns under one index will need. The index and the slots are separate types, but there is only one group. |
| threads | One read-write lock, held for a piece. | Routing other threads' probes through the worker, which would make lookups wait for a turn. |

## What was tried for speed

Each line adds to the one above, with 4 million barcodes. The variants in each group ran at the same time.

| change | update | probe | kept? |
| --- | --- | --- | --- |
| the first version: binary searches of the fences, in step | 1,120 to 1,230 | 430 to 470 | |
| guess the leaf by interpolation, and prefetch 15 fences | 960 to 1,220 | 350 to 470 | yes, about 10% |
| prefetch three lines of the leaf and not two | 1,080 to 1,150 | 400 to 460 | yes, but within the noise |
| 256 keys at a time and not 64 | 1,170 to 1,340 | 440 to 480 | no |
| *second group:* the first version | 1,250 to 1,290 | 490 to 510 | |
| the two changes that were kept | 1,110 to 1,260 | 430 to 480 | |
| search the leaf without branches | 1,080 to 1,220 | 410 to 440 | yes, within the noise |
| skip the search for the segment, and store each field's mask | 1,190 to 1,250 | 440 to 460 | yes, with no gain that could be seen |
| convert new rows 64 at a time | 1,070 to 1,220 | 400 to 450 | yes, about 5% |
| *third group, each by itself:* as above | 1,110 to 1,200 | 410 to 440 | |
| real loads of the leaf in place of prefetches | 1,170 to 1,300 | 450 to 530 | no |
| leaves of 32, in 29.0 bytes a key | 1,200 to 1,260 | 440 to 450 | no |
| leaves of 128, in 27.0 bytes a key; loading is 7% slower | 1,110 to 1,240 | 400 to 430 | no |
| *fourth group:* pieces of 8,192 rows | 1,080 to 1,110 | 400 to 410 | |
| pieces of 512, so that a slot is still in cache when it is written | 920 to 970 | 390 to 420 | not yet; the operators choose the size |

## Wrong guesses

- We estimated 100 ns for a probe of the ordered index with its slot. The index alone takes about 190, which is half of a probe, and most of that is waiting for the leaf.
- The profile showed stalls on loads that had been prefetched, so we thought that the processor was dropping prefetches. Real loads were slower.
- We expected mispredicted branches in the leaf to matter. Removing them gained next to nothing.

## What is left

A probe touches about ten cache lines in five or more pages, where the bare table touches two in one. A tagged hash index in front would save perhaps 140 ns of a probe for 5 bytes a key and a copy of the key.
That is an estimate: only the bare table was built. Smaller pieces gain 15% of an update. Nothing can spill, which is why key tables are off by default.
