# New keys are appended

## The problem

One compactor took 220,000 manifests a second for a whole cluster, so the day's 1.9 billion would have taken 2.4 hours. Barcodes come in no order, so every file's span of keys
covers every change. Each new manifest was therefore deferred, merged with other changes, passed down to a key range and applied, and then rewritten whenever its range was. Only 2% of them replace a row.

On a cluster of 720 million scans, compaction then passed its five minutes of lag, and the limit stopped live rows and backlogs alike.

## Options

| option | outcome |
| --- | --- |
| Test each step of changes against the filter that each file may have | Not built. Those filters are scanned whole, so a step would cost as much as the table is large: about 2 µs a row at 1.9 billion, by estimate. |
| Write every change as a row, and let the order of files decide | Not built. The Parquet would no longer be the table, and an expired file could uncover an older row. |
| **One Bloom filter for the table, and append what it has never seen** | Chosen. A wrong "maybe" only takes the old path, so nothing that is stored changes. |
| Drop a filter when its rows have expired | Rejected as unsafe. An expired row stays in its file for a while, and a second row of its key would be read in either order. The filters are read from the files again instead, once they have four keys for each row. |

## Numbers

`manifests_alone.py` with 40 million manifests, 2% rerouted, no views, `--memory 16GiB`, the `quick` profile, both builds at the same time on a machine with a load of 125. CPU is of the whole process, of which taking the input is about 0.4 µs.

| | µs of CPU a row | bytes written a row |
| --- | --- | --- |
| 46cab0f3 | 3.86 | 117 |
| with the filter | 1.33 | 42 |

The first version searched all the filters on one thread, and each was as large as those before it. On a cluster that loaded 120 million manifests, it took 0.85 million a second on 2.4 of its 4 cores,
and the search was 23% of its samples. Each core now takes a piece through the full filters, only the open one is written by one thread, and filters grow threefold. Small files of different key ranges are merged at once too.

## Backlogs wait first

A backlog is now held from one minute of lag on, by the rule that holds live rows from five. That alone would not do. A compactor that is ten times slower than the backlog still reaches five minutes, and would then stop live rows until its next snapshot.
So live rows get further room for as many as the backlogs have left waiting. The log's bound doubles at worst. In the model of `compaction_lag.rs`, live rows never stop beside backlogs of one, three or ten times compaction's speed.

## Not done

A table with a version column takes the old path. Updates still divide a large table into key ranges, which rewrites it once.
