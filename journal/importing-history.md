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

In a profile of the import, workers took 64%, merges 15%, the gateway and the log's readers 11%, checkpoints 5% and compaction 2%. So the views bound the rate, and the gain is from steps that are ten times a window.

## What failed

- The benchmark first gave each part 20 s, and died on a busy machine when a commit came later. A part now waits for as long as its scans are in time, and one that misses that is sent in batches.
- On a cluster of eight shards, workers were idle for 20 s of each round of 72, while every lane staged its first eight million rows. A lane's first import is now a fifth of that.
