# Compacting random upserts in key ranges

## The problem

Under `--memory 512MiB`, 40,000 random upserts a second into 5 million rows left the oldest segment 227 s old after 210 s, and a backup never ended. No batch was refused and no metric showed it.
Deferred changes were applied once they filled half a step, and each time every file was rewritten. So the work for a change grew with the table. Changes that were ten minutes old rewrote
the whole table too, which for 960 million manifests is 1.6 million rows a second by arithmetic.

## The options

Only the last was built, so the other costs are by arithmetic.

| option | what it costs |
| --- | --- |
| Defer until the changes are a quarter of the table, and keep only their keys' hashes in memory | Ten times as many changes fit, but the work still grows with the table. |
| Defer as long, then partition changes and rows on disk and join them | Proportional, but one snapshot rewrites the whole table, and every table's snapshot waits for it. |
| Sorted levels with tombstones, merged geometrically | Proportional and incremental. But no Parquet file would hold plain rows, and every reader would have to merge. |
| Ranges of a hash of the key | Always even, but the hash becomes a stored format, changes with a keyless table's columns, and scatters keys that come in order. |
| **Ranges of the key's prefix, under one buffer for the table** | Chosen. Each range is a small table under the old rules, and the manifest gains one field. |

A table is divided only when its changes fill their room and would still rewrite over eight times their size. The bounds are quantiles of the changed keys, so no row is read to choose them.
The table's own buffer answers [the earlier objection](upserts-in-no-order.md) that every snapshot would write a file for every range.

## Counts

| | before | after |
| --- | --- | --- |
| Oldest segment after 30, 90, 150 and 210 s | 47, 107, 167, 227 s | 51, 95, 91, 87 s |
| Segments after 210 s | 574 MiB | 197 MiB |
| A backup begun at 150 s | Had not ended after 60 s | Succeeded |
| Bytes written for each byte of upserts, for 131 MB under 256 MiB (`crates/log/src/tests/key_ranges.rs`) | 10 | 6 |
| Bytes written to load those 131 MB with keys in no order | 177 MB | 296 MB |

The first three rows are single runs on a crowded machine. About 80 s of the age are the snapshots that are kept on purpose. The last two are deterministic, and their "before" is the new code with division turned off.
The last row is the cost: a table whose new keys come in no order is divided too, since nothing tells its inserts from updates.

## Backpressure

Stopping input until compaction is less than five minutes behind looks simple, but the lag in time goes on growing while the compactor works through the heavy part. At half the speed of input, that stop would last ten minutes.
So the *rows* that wait are capped at what they were when the lag passed five minutes. In a model with compaction at half speed, no stop then lasts over 20 s.

## Still open

- Keys that share 32 bytes cannot be divided. Backpressure bounds the log for them.
- The first division of a large table from an earlier release rewrites it in one snapshot, as each application of its changes did.
- Ranges are merged only when they are empty.
- The filters of keys still take four bytes of memory for each row of a table that is only added to.

**A bound kept a purged key.** A bound is the first 32 bytes of a real key, such as an e-mail address, and it stayed in every manifest and backup after that row was purged. A purge now moves each bound
to the first key that its range still holds, which moves no row. The test is `a_purged_key_does_not_stay_as_the_bound_of_a_range`.
