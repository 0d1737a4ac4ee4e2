# The key group

## The problem

Each operator kept its own copy of a parcel under its own index. A barcode was stored three times, and six operators that are keyed by parcel took over half of the operators' time.
With a retention over five minutes the costliest was the derived `DISTINCT`, which searched 59 runs for each row of input. A prototype with one id for all of them took the dataflow to 0.67 of its CPU,
but had no lookups, backfills, checkpoints or spilling.

## What was built

[The manual](../docs/internals/key-groups.md) describes it. There are four parts.

1. **The index and the keys left the key table**, for a group that several members share. A member holds an id with one bit, and keeps its own undo log, pins and images.
2. **A stream has ids in place of its keys.** Its numbered rows are an ordinary arrangement in slabs, whose key is one dense word.
3. **A `DISTINCT` counts its groups by id.**
4. **The group remembers the ids of recent batches**, by the address of their key columns. No chunk carries an id, so no operator outside the group can see one.

## Measurements

The machine was shared, at a load of 70 to 150 on 32 cores. Counts and bytes are firm. Times are CPU times of two builds that ran at the same moment, and are good to about 5%.

`operators --rate 40000 --workers 2 --barcodes --retention 301 --journey 150 --warmup 310 --seconds 30 --tick-ms 100` holds 12 million scans of 1.4 million parcels, with the plan of a long retention.
Every build had the same checksum. The first column is 46cab0f3.

| cores | before | parts 1 to 3, and a first memory of ids | and ids kept through a join's selections |
| --- | --- | --- | --- |
| workers, merges and the collector | 0.658, 0.665 | 0.508 | 0.502 |
| the `DISTINCT` | 0.155 | 0.030 | 0.026 |
| the latest scans | 0.035 | 0.028 | 0.027 |
| scans with manifests, and without | 0.039 and 0.031 | 0.026 and 0.025 | 0.021 and 0.014 |
| latest scans with manifests | 0.023 | 0.025 | 0.024 |
| the table of scans, without its merges | 0.014 | 0.025 | 0.025 |

The table now makes the one probe, so it costs more. The `DISTINCT` is four fifths of the gain at this size, where the index of a worker still fits in the processor's last cache.
In the last column, latest scans with manifests still probed for each row, since the top 1's two pieces of output were joined on the way. The group now recognizes such a batch by its values.

| MB | before | after |
| --- | --- | --- |
| scans, with their share of the keys | 145 | 120 |
| manifests | 66 | 50 |
| latest scans | 49 | 31 |
| the `DISTINCT` | 3, and a tally of about 2.7 bytes a scan that no metric counted | 39, all counted |

That run takes no checkpoints, so both key tables also hold their notes of changed keys.

The whole server then ran `deltaflow bench --barcodes --hold 24000000 --steady --live-parcels 2000000 --rate 50000 --seconds 40 --replan busiest --lookups 100`, with four workers, once for each build.
All 600 answers were right in both. The group was the only change between them, and its sweeps and its joins with small tables did not yet use ids.

| | before | after |
| --- | --- | --- |
| state, bytes a scan | 37.2, and the tally | 33.6 |
| - scans, with their share of the keys | 13.7 | 10.4 |
| - manifests and latest scans | 11.8 | 8.0 |
| - the `DISTINCT` | not counted | 3.4 |
| operators' busy seconds | 103 | 79 |
| - the `DISTINCT` | 34.8 | 5.5 |
| - the three joins by parcel | 16.2 | 8.5 |
| - scans, manifests and latest scans | 7.0 | 7.9 |
| cores of the whole process | 1.79 | 1.66 |

The two measured minutes were 26 s apart, and the machine was busier in the second: operators that had not changed took 1.2 to 1.4 times as long. So the times understate the gain, and are no headline.
The costliest operator is now a top 1 by hub above a temporal filter, which seeks in its runs to refill its shortlists.

## Options that were not taken

None of these was built, so their figures are arithmetic.

- **Rows in order of arrival, with a chain for each id**, as in the prototype. An id and a link add about 46 bits to a row of 50, and a cold chain costs a read for each row.
  Slabs by id needed no new code for sealing, expiry, spilling, lagging readers or erasure, and their merges are about 4% of the dataflow.
- **A block of rows for each block of ids.** An earlier attempt, which was not kept, did this. Every block has a row that expires at every tick, so expiry needs an order by time of its own.
- **One undo log for the group.** Members are written at different moments and lag by different amounts. With a log each, one that fails or lags harms no other, and the code did not change.
- **A top 1 that points into the stream.** Merges move rows, so a position does not last. It would save about 7 bytes a parcel.
- **Copying a stream when its keys outgrow memory**, as a key table is copied. A stream expires, so it is enough to write new keys' rows to a plain part. The same rule lets a view that comes late start a group without a pause.
- **Saving a stream's keys as a key table.** That writes each key about three times, in order of rank. Blocks of ids write most keys once, and a restart keeps their order of arrival.
- **Ids as a column of the chunk.** Every operator, exchange and sink would have had to drop it.

## Wrong guesses

- A top 1 of a few filtered rows joined its table's group through a join, and took 14.6 MB for 11,000 rows. Now only a top of all of a table's rows does.
- We first decoded keys while counting a `DISTINCT`'s first rows. A purged row and its retraction may be read on either side of their id's release, so the counts read no key, and a `DISTINCT` that computes with its key is not counted.
- A join mirrored a small table of its own group, and so probed for rows that had their ids already. A test that counts probes found it.
- Remembering ids by address alone missed every batch that a join had divided for its departures, which is nearly every tick once rows expire.

## What is left

- There are no fewer forms of state. Coded slabs and the tally still serve copies by key, plain rows, and a derived top-k.
- Keys, slots and counts do not leave memory. Entries of three bytes would save the counts about 0.8 bytes a scan, and slots without links about 1.3.
- A stream whose key is one number is in no group, so its `DISTINCT` still makes lookups.
- Sums by the key and filtered copies by the key are not members.
- Two members that both hold keys come together only at a restart.
- A key table's image still has its keys, and finds its changed rows by a probe for each.
