# Slabs: a stream stored once, cut by time

## The problem

In the small benchmark a scan was held twice: 17.5 bytes in the table, as a schedule of retractions, and 20.6 in its arrangement by parcel. Both were merged without end while memory
was plentiful, and a checkpoint saves the output of every merge. A table that takes deletes had two copies as well, and a third with a partition key.

The floor is the 7 bytes of information in a scan, and two writes. Of the 20.6 bytes, the barcode took 9, the index that finds it 4, and the rest of the row 6.5.

## What was built

1. **Slabs.** Any state that [expires its own rows](self-expiring-arrangements.md), unless it is unique or holds a top-k's candidates, is cut into 24 slabs. The spine is the open slab. One merge seals it, and divides its rows by time.
2. **One copy.** A table without a primary key is one such arrangement. A queue sorts the next slab by time on the merge thread, and late rows for that slab go to a small schedule beside it. Neither is saved.
3. **Ids.** A key that is in many slabs is stored once, in a run of keys, and the slab's ranks become dense ids.

Which slab a run is in follows from its rows' times, and a page's header says whether it is coded. So checkpoints, spilling, transfers and rescaling needed no new format.

## Measurements

The machine was shared with builds, at a load of over 100 on 32 cores. Bytes and counts are firm, and CPU times are rough. The checksum of all output was the same in every pair of runs.

`operators --rate 20000 --retention 60 --journey 60 --barcodes --warmup 65 --seconds 30 --tick-ms 100 --workers 4` holds 1.2 million scans. Its slabs have only 12,000 rows, so pages' headers weigh more than they do at size.

| the scans' own state | MB | rows merged for a row of input | sorted |
| --- | --- | --- | --- |
| a schedule and an arrangement | 40.7 | 3.5 | 6.3 |
| slabs, and one copy | 26.1 | 3.2 | 5.0 |
| with ids too | 20.9 | 2.8 | 4.6 |

The small benchmark at half its size (`--hold 12000000 --live-parcels 1000000 --rate 10000 --steady --barcodes`, in 6 GiB) held a scan in **15.1 bytes** and wrote **60** for it.
The whole process wrote 859, of which about half was no operator's state.

The whole small benchmark in 2 GiB ran twice, on four cores that also made the load, with a build that had key tables and the derived `DISTINCT` too. The answers were right. Bytes are for a scan.

| machine's load | p99, ms | all state | of which the scans | read | written | of which the scans |
| --- | --- | --- | --- | --- | --- | --- |
| over 200 | 3,560 | 61.8 | 18.6 | 53 | 723 | 48 |
| about 25 | 490 | 56.3 | 18.5 | 106 | 828 | 64 |

A scan took more than at half the size. The count of keys probed suggests that a fifth of the loaded rows were never coded. A fast load seals runs that span several slabs, and a part of
less than a quarter of a slab keeps its keys. We did not confirm this, and it [proved a small part](slabs-in-little-memory.md).

The next table is from `operators`, with the two builds run alternately. CPU is that of the whole run, with its load.

| workload | CPU seconds before | after | state before, MB | after |
| --- | --- | --- | --- | --- |
| Marrow with barcodes, 130,000 scans a second, retention 20 s | 76.0, 75.8 | 74.4, 75.2 | 346 | 317 |
| `long_journeys`, 20,000 a second, which has no hints and wide rows | 114.6, 110.8 | 111.2, 120.8 | 1,616, 1,598 | 1,579, 1,588 |

## Options that were not taken

- **Letting a table without a hint give up its copy.** Its rows lie on workers and shards by a hash of all their columns, and a row must be retracted where it was added. The copy by key is on other workers,
  and may lag. Choosing a key for the table would change the log's placement. So such a table keeps its schedule, which is cold and read in sequence, and only the copy by key is in slabs.
- **Fewer slabs in place of ids.** With six, a parcel has two scans in each, and arithmetic gives 17 bytes a scan. A quarter of the state would be hot.
- **Leaving only the key's text out of the pages,** and keeping hashed ranks. That keeps the order of runs, but also the 4 bytes of index, and a lookup would still search every slab by hash.
- **Sharing the key table's ids.** That would spare the 3.4 bytes a scan that the runs of keys take. But a snapshot must last on any thread and in a checkpoint, which immutable runs give for nothing.
- **Slabs that widen with their distance from now.** Wild timestamps would make a hundred tiny runs, and a table that is all dated ahead would be read again for each narrow window. The width follows the rows instead.

## Wrong guesses

- We expected less merging to save CPU. It saves none that we could measure: the old schedule reused most pages, and sorting a slab by time costs about what keeping the schedule did.
- At first any state was cut once memory was filling. Small state then became 24 runs of a few rows, all rewritten at each seal.
- A run that is listed in the directory becomes another object. A seal that looked for its input by address then left that input in place beside its output, and rows were retracted twice. The oracle found it at once.
- We expected 11.7 bytes a scan. Pages' headers, the counts of repeated ids and the sorted copy add about 1.7. We did not find out what takes the other 1.7, and suspect slabs that a fast load leaves uncoded.

## What is left

- A backfill's slices are ranges of keys. A table with few keys was sliced by time, and now a slice has at least all the rows of one key.
- A coded row does not meet an early retraction until both expire. So nothing is coded while a sixteenth of the changes are retractions.
- A cold page has up to 2,048 rows, about 15 KB when coded. Smaller pages need smaller headers first.
- The schedules of temporal filters and of keyed tables are not cut. They are in order of time already.
- Runs by age remain for state that is unique or does not expire.
