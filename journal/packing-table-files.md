# Packing the log's table files

**Problem.** With barcodes and long journeys, a scan took 14.6 bytes in Parquet, so a day of 11.5 billion takes 168 GB in each copy.

**The floor** is about 10.8 bytes, by arithmetic, for a file that stands alone. A parcel is scanned twelve times in eight hours, so a file has each barcode once, and that takes
60 bits. The device, hub, kind and time take 45 more, and choosing the rows' order saves about 19. The 8.9 bytes that a scan holds in information need one dictionary of barcodes for
all files. No other tool could then read a table, and a purge or an expiry would have to rewrite the dictionary, so we did not build it.

## The options

These are bits for a value, in a file of 600,000 generated rows shaped like scans, written with PyArrow. Compression is zstd's level 1, except for the differences of integers.

| column | before | alternative | |
| --- | --- | --- | --- |
| time | 22.3 as differences | **5.2** with the rows sorted by time | Taken, where a sample gains. |
| hub | 10.3 as differences | **7.0** through a dictionary | Taken, where a sample gains. |
| | | 6.1 split into byte streams | That encoding is recent for integers, so older tools may not read it. |
| device | 17.0 as differences | 17.2 through a dictionary | So the encoding cannot follow from the type. |
| barcode | 63.2 | 69.2 at zstd's level 3 | We expected a gain from changing the level, but the library's default was the better one. |
| | | 62.0 with shared prefixes left out | Too little. |
| | | 52.3 the same, sorted by barcode | It saves 11 bits where the order of time saves 17. |

**Choice.** A 64th of each file is encoded in both orders and both encodings, and the smallest wins. Always sorting would scatter the runs in rows that each device uploads in bulk.
Parquet records its encodings, so no format changes, and files of earlier releases open as before.

**Result.** `deltaflow bench --barcodes --hold 28800000 --live-parcels 2400000 --rate 400000 -- --memory 32GiB --workers 24` on 32 quiet cores, twice each in turn:

| | bytes a scan | compaction's CPU, s |
| --- | --- | --- |
| before | 14.6, 14.6 | 24, 18 |
| after | 12.0, 12.0 | 19, 18 |

Sorting cost nothing that shows, perhaps because values now reach the library 4,096 at a time and stay in the cache. We did not time the two apart. At lower rates times lie further
apart, and a scan takes 12.3 bytes at 32,000 a second and 12.6 at 8,000.

## Compaction in a bulk load

A row costs compaction 0.5 to 0.7 µs, and a manifest more, since reroutes hit every file. One process compacted on one core, which is about what a load of two million rows a second needs.
It now takes another core for each 1.5 s that it trails, and divides a key range several files at a time. It does so only where the budget leaves each task a full step, since smaller
steps would mean more key ranges. While 120 million manifests and their scans were loaded, it took 1.2 to 4.7 cores, and the segments reached 6 GB. That was one run, with none of the old code beside it.

## Still open

One change in fifty hits an older manifest, yet all the changes are deferred together, and pay for rewriting their range. The filters of keys could tell the inserts apart.
