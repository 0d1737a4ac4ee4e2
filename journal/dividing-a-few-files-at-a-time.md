# Dividing a table a few files at a time

## The problem

[An eighth of the day](an-eighth-of-the-day.md) stopped because no snapshot came for minutes, twice. The cause had been inferred, and `manifests_alone.py` confirmed it.
When two million reroutes had been deferred, at about 140 million manifests, one snapshot divided every file into 16, and then merged the pieces.

There were three faults.

1. A table was divided as soon as its changes filled their *room*, which is what fits in memory. But deferred changes take no memory, and 2% of reroutes never pay for any rewriting.
2. The division was one step. The pace, too, gave a fresh 600 MiB to every buffer of changes, so overdue changes could take more than all of the compactor's time for as long as they lasted.
3. A new compactor that was less than two minutes behind published nothing until it had reached the head. It also deferred every new key until it had read the table's keys, which filled the room at once.

## Options

The costs for the day's 1.9 billion manifests, which count as 65 GB, are by arithmetic. Only the last option was built.

| option | what the day would cost |
| --- | --- |
| Keep the table divided as it grows | Over 100 ranges, each of which gets a file of 3,000 rows at every snapshot. Merging those writes each row about three times, and leaves some 30,000 files in every manifest. Ranges of keys in no order all grow at the same rate, so they must be divided again, all at once. |
| Divide when the room is full, but a few files at a time | No stall, but the same files, and two rewrites of the table to get there. |
| **Divide only when the changes pay for it or are overdue, and then a few files at a time** | No range and no rewriting for 18 hours, which is longer than the retention. About 4,000 files, and 38 million deferred changes in files of their own. |

The format has not changed. A divided table never used its own list of files, and that list now holds those that have yet to move. Readers already took all files of rows first, and then the changes.
A range that is divided again hands its files to that list, and its changes to the front of the table's own.

The pace is now a debt that carries over. A snapshot earns 60 MiB, and new changes eight times their size.

While a new compactor reads the keys, at 16 rows for each change, a sixteenth of the table piles up as changes. Two takeovers would have come to the eighth that has a table divided.
But files are read in the order in which they apply, so a deferred change whose key has not been met is the first of its key, and is appended then.

## Numbers

`manifests_alone.py DIR 160 16GiB 0.02`, both builds at once on a machine with a load of 75, with the `quick` profile. These are single runs.

| | 2e640c55 | after |
| --- | --- | --- |
| rows a second, for the last 20 million | 177,000 | 2,960,000 |
| worst lag of the snapshot | 108 s | 31 s |
| time for which the sender waited | 106 s | 0 |
| files after the last row | 1,672, of 4.35 GB | 243, of 1.43 GB |
| bytes written a row, in all | 61 | 40 |
| µs of CPU a row, in all | 1.78 | 1.07 |

The unit tests in `crates/log/src/compaction/table_files/tests.rs` have steps of a few MiB and a burst of 4 MiB, and count bytes. Their "without" is this code with the early division, the unpaced division and the lasting deferral all put back.

| the most that is written | without | with |
| --- | --- | --- |
| between two snapshots, while a table of 64 MiB takes upserts and is divided | 138 MB | 19 MB |
| the same for 192 MiB | not run | 22 MB |
| between two snapshots after a takeover | 134 MB | under 25 MB |
| in all, for 3 MB of updates to 64 MB | 168 MB | under 10 MB |

In a further run of the eighth, the first 1.76 billion rows and five minutes of stream divided nothing. The snapshot's lag stayed within 11 s, apart from 48 s once in the opening import.
The longest step was an import of eight million manifests, at 13.3 s. That run had no takeover. Why the earlier opening went 80 to 125 s without a snapshot was not established. The wait for the head is the only way to it that we found.

## What the tests found

- With a small step, merging small files of changes wrote files that were still small, so every snapshot merged them all again. The early division had hidden that. The size below which they are merged now follows the step.
- All ranges gain small files at the same rate, and merged them for the same snapshot. Those merges are now limited too.
- The new log line showed a step of 18 s that had no changes. It merged the small files that an import of 30 million rows had brought, all at once. The limit now holds within one range too.

## What it costs, and what is left

- A worker that starts from the log's tables replays up to an eighth of a table as changes.
- A `PURGE`, and a snapshot on a full disk, would have read the table once for each step of those changes. Both now divide the table first. A `PURGE` still rewrites a table for one snapshot.
- A backup reads a versioned table once for each step of its changes, so such a table is still divided early, though at the new pace.
- Keys that share 32 bytes cannot be divided, and are still rewritten for one snapshot.
- Snapshots are taken only between ticks, so one import into a table with a key delays them by 1 to 2.5 s for each million of its rows.
