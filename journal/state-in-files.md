# State in files, with memory as a cache

## The problem

A page's index never left memory, so memory grew with history. A restart read and decoded every byte. A worker that started from the other replica's checkpoint wrote it
to scratch files and then again as a checkpoint, and so needed twice its state in disk.

All figures here are from a machine of 32 cores under a load of 130 to 230, so they are counts and CPU time, from one run each. None is at the full size.

## What stays in memory

A page is now a *body*, which is its rows and their index, and a filter. The body is cached. The filter always stays, since every new key must be ruled out of every run.
With runs in order of age there should be about 60 of those, and a scan's keys are sought in full in about three arrangements, so it meets about 200 filters.

| filter | bits a key | absent keys that pass | pages read for 100 scans, by arithmetic |
| --- | --- | --- | --- |
| the exact index, as before | about 40 | none | none |
| Bloom (not built) | 10 | 1 in 100 | 200 |
| fingerprints of 16 bits, 8 to a bucket | 18 | 1 in 8,000 | 2.4 |
| fingerprints of 20 bits, 8 to a bucket | 22 | 1 in 130,000 | 0.15 |

**Wrong guess.** We built the third row first, having counted the filters that one lookup meets and not those of a whole scan. Reads then kept growing with history, although no
old row was wanted. Ranks of 32 bits added to that, since a new key that has an old key's rank is a true hit for the filter. Text keys now have 36.

```sh
cargo bench --bench operators -- --barcodes --rate 20000 --tick-ms 500 --workers 4 --memory 512MiB --warmup 1100 --seconds 101 --plot growth.svg
```

| million scans held | bytes read a scan: 18-bit filters, 32-bit ranks | 22 and 36 | µs of CPU a scan: before | after | resident MB: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 14 | 4 | 10.2 | 12.4 | 505 | 507 |
| 10 | 78 | 15 | 14.5 | 13.0 | 502 | 511 |
| 16 | 441 | 262 | 20.2 | 18.1 | 509 | 520 |
| 20 | 376 | 142 | 18.8 | 13.3 | 522 | 545 |
| 24 | 436 | not run | 16.8 | not run | 557 | not run |

Writes stayed between 30 and 200 bytes a scan. The budget is 537 MB, of which about 250 are not state and do not shrink with the scale. From about 15 million scans on, the
cache is near its floor of a quarter of the budget, and the filters push the process over.

Probing the filters was 22% of the process's CPU, nearly all of it cache misses. The probes are now loaded ahead in a loop of their own.

## A restart reads directories

A block of up to 64 pages is stored as a directory of their filters and checksums, followed by their bodies. Loading reads the directories alone, with 64 reads in flight.
A lookup searches all runs first, and then asks the disk for all its cold pages together.

Damage now shows late, in a worker that is already answering. The page's checksum keeps it out of any answer, but the replica must end, and must not start from the same
checkpoint again. A list of bad checkpoints would have to be stored, and to cover every later checkpoint that shares the page. So the damaged file is deleted instead. Every
manifest that needs it then fails to open, in this process or the next, and the usual order of resort applies. `serve` starts its replica again without exiting.

The new fault `rot-state` found that a merge could meet the damaged page inside a destructor of the trace, while the worker was already unwinding, which aborted the process.
Merges now record such a failure, and the operator raises it outside the trace.

## Local files or shared storage

State stays in files on the worker's disk. Shared storage was not built or measured, so this is a judgement from the figures above. A lookup that misses the cache holds
up its tick, and a tick has several lookups in sequence, so the tens of milliseconds of an object store's read would not fit in 250 ms. The disk would have to cache nearly
everything, and every checkpoint's writes would cross the network as well. What shared storage would buy is a replacement that need not copy the state first.

The copy was made cheap in disk instead. Each piece goes to the same offset of a file of the same name, so the copy is a checkpoint at once. After one copy the two replicas
have the same names for their cold pages, and a later copy in either direction leaves those out. Replicas that have never copied from each other share nothing, since they
merge at different moments. A worker whose disk will not take the copy computes its views from the log, if there is only one shard, and otherwise keeps trying.

## Barcodes in fewer bytes

A barcode of 14 characters took 11.5 bytes in each row. A general compressor would make a page unreadable until all of it was unpacked, and would not help in memory. So
the packed form itself stores each varying character by its position in the column's alphabet, which takes 7.5 bytes, and stores equal neighbours once, which takes under 3
with five rows to a key. Marrow's state is still 74 bytes a scan at 20 million, where the goal is 48. The scans are in five arrangements, and the one that counts distinct parcels by hub
and hour has a key, with its index and its filter, for nearly every scan.

## The control: RocksDB

`experiments/rocksdb` keeps each parcel's latest scan by barcode in RocksDB 7.8, with batched reads and writes, Bloom filters and no write-ahead log. Over 16 million scans
it took 9.2 to 12.3 µs of CPU a scan, and wrote 5 to 33 bytes. Our operator for the same job was busy for 2.0 µs a scan at 24 million, without its background merges, and all 359 operators
of Marrow's 600 views, merges included, took 10 to 22 µs. So one table in RocksDB costs about half of what the whole job does. It writes less, since it keeps 64 MB unsaved.

## What is not solved

- **With rows expiring, the pages in use did not fit at the reduced scale.** With 6 million scans held under 400 MiB (`--rate 5000 --tick-ms 4000 --retention 1250`, with 18-bit
  filters), reads levelled off at 1,500 to 2,900 bytes a scan, writes at 300 to 550, CPU at 20 to 31 µs, and state at 85 to 93 bytes a scan. That run overstates the problem, since its
  runs are about four times too coarse and the sums by route do not shrink with the rate. It needs repeating at full size.
- Filters still grow with history. Those of past hours' distinct counts are never probed until they expire, and could be cached as bodies are.
- Nothing reads cold pages to check them, so damage may be found only when the other replica needs a copy.
