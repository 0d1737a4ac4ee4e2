# Importing history

## The problem

The whole day is 13.4 billion rows. Sent as batches, each is written as a segment, read by the one compactor, and written again, and the views work through it in windows of 50,000 to 400,000 rows.

## Options

| option | outcome |
| --- | --- |
| Apply the whole import at one commit time | Not built. The table's input, its undo log and each view's change would all follow the import's size. An earlier attempt, which was not kept, suspended a view in 256 MiB. |
| Commit once, and have later ticks release the files as a backlog | Not built. Live input would never wait, which is the better behaviour. But after an outage the rest would be behind `sealed` although it was acknowledged, and a backup could hold half an import. |
| Adopt the files, and rebuild the workers from the log's tables | Not built. It stops all views for as long as the whole history takes, however small the import is. |
| **One tick in the log, read as steps at the milliseconds before it** | Chosen. The log, backups and salvage see one batch, and the dataflow sees ordinary ticks. The price is that live input waits while a large import is applied, and that a subscriber sees its steps. |

The commit is a batch of a producer, so receipts make it apply once, and a file that has been deleted can never be named again. A part's rows are judged as of its deadline, and not at the commit.
Judging at the commit would refuse every import that reaches back to the table's lateness, since some row is always about to be late.

## Numbers

`deltaflow bench --barcodes --steady --hold 20000000 --rate 40000 --live-parcels 1670000`, with 600 views, six workers, `--memory 8GiB` and the `quick` profile. The machine's load was 90 to 125, so only CPU is given. It is the server's, and all answers were right.

| before the key group | µs of CPU a row | of which in workers |
| --- | --- | --- |
| `--hold-in-batches` | 12.3 | 7.6 |
| imports | 8.1 | 4.9 |

With the key group, imports took 5.4 µs a row, of which 3.3 in workers. No run had a quiet machine, so the rate of three million rows a second has not been shown.

In a profile of the import before the key group, workers took 64%, merges 15%, the gateway and the log's readers 11%, checkpoints 5% and compaction 2%. So the views bound the rate, and the gain is from steps that are ten times a window.

## What failed

- The benchmark first gave each part 20 s, and died on a busy machine when a commit came later. A part now waits for as long as its scans are in time, and one that misses that is sent in batches.
- On a cluster of eight shards, workers were idle for 20 s of each round of 72, while every lane staged its first eight million rows. A lane's first import is now a fifth of that.
- Two imports in one tick shared its steps, so the first reached subscribers a millisecond before its stamp. The checker of the promises found that. A tick now takes one import.
- In `--memory 256MiB`, an import of 30 million rows took the process to 470 MiB, since only the sequencer slowed input. The replica now holds back steps by the same rule. 14 million rows then peaked at 263 MiB, against 265 for `load`.
  30 million into a table with a retention still reached 323 MiB, stayed at 288 with all steps held, and had not ended after four minutes. What keeps that memory is not known. Keeping fewer snapshots for lookups was a guess at it, and made no visible difference.

## What kept that memory

30 million random keys into a table with a primary key, in `--memory 256MiB` with two workers, stood still for 90 s at a time. A sample of the live heap had 125 MB, of which 65 were the indexes of pages, whereas the table reported 24 MB in all.
The rest belonged to runs that had since been merged, and that the 128 snapshots for lookups still held. Those expire by commit time, which stands still while steps are held back. So holding back freed nothing, and ended only when the throttle gave up.

A worker that has stood within an import for a second now drops the snapshots that no new lookup would read. These are single runs, made at the same time on a busy machine, and "after" has the slower `test` profile.

| | before | after |
| --- | --- | --- |
| records that the table held 147 s after the commit, as twice one worker's | 8.4 million | 28 million |
| peak resident memory, with 60 MiB of the program's file | 338 MiB | 310 MiB |

**This is no cure.** A second run held 31 million records after 285 s and had not ended, so a row makes more than one record, and probably two. That run also stood still once for 85 s.
The process still passes its budget by a fifth. The same rows into an append-only table ended in 39 and 55 s even before the change. The compactor's filter of keys takes 32 MiB, and about 90 MB were resident but not live.

## The rate

A profile of the long job's load at 60 million scans was flat. Workers had 71% of the samples and merges 12%. The largest functions were `GroupKeys::search`, with 8%, and `TableStore::read`, with 5%.
The machine's load was over 100, so waits could not be judged, and nothing was changed. Three million rows a second has not been reached, and live input still waits for a large import.
