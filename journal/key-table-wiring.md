# Putting the key table behind arrangements

**Problem.** A keyed table and a top 1 search every run for a key's old row, write the new one as a run, and then merge it several times. The key table does
that with one probe. But joins, lookups on other threads, backfills, checkpoints and rescaling were all written for immutable runs. They had to give the same
answers on state that changes in place, and the runs had to stay as they were until the table can spill.

## Decisions

**The choice is made inside `Arrangement`, `ArrangementReader`, `Snapshot` and `StateImage`.** Each is one of two variants. A trait was the other option. We did not
take it, because half of a snapshot's methods read ranges under one key, which only ordered state has, and the rest return iterators that would have been boxed
on the join's hot path. The price is that those methods panic on a key table. No operator calls them on unique state. The join, the lookups and the
backfills did not change, except for one line in a join's departures.

**An image is a list of ordinary runs.** The first plan was a file format of copied blocks and journal segments.

| option | what it needs | cost |
| --- | --- | --- |
| Blocks and a journal of their own | New pieces, a loader, leases, a scan of an image alone, and conversions both ways between the paths. | Not built. A restart would copy blocks and not insert keys. |
| The worker packs each write as a run, and the checkpoint merges them | Nothing new in the table. | Not built. The worker would pay for packing every version of a busy key. |
| The worker notes keys, and the checkpoint's thread makes runs | A lazy variant of `StateImage`. | Chosen. A restart inserts every key before its first tick. |

With runs as images, rescaling, pinned sources after a restart, transfers between nodes, checksums and hole punching needed no change, and either path restores
the other's checkpoint with no code for it. The table scans in the order of ranks, so a backfill's slices in the log mean the same on both paths, and the switch need not be part of a plan.

**Departures are a multiset beside the table.** A join reads its left side less the rows that leave at the current time. With runs, their retractions are appended as newer runs.
A unique run of retractions cannot be asked which keys it has, since a lookup hides deleted keys. So for a key table they are kept as a multiset and counted once for each batch.

**A key table ignores expiry.** Runs hide rows that have expired and store no retraction. The table deletes a row when its retraction comes, which it always does. Its images are read by
code that does hide by expiry, though. The first version gave a deleted key a null in the expiry column, which reads as long expired. The deletion would have been skipped,
and a row that was retracted early would have come back after a restart. We found that by reading, and a deletion now never expires.

**A keyed table's schedule holds only keys.** An expiring row is deleted by its key, and the probe gives the retraction. That gives the two paths different schedules. Blank columns in the old
format would have been restored by runs as wrong retractions. So the schedule has a role of its own, and one that is missing is made again from the rows.

**Sums have a setting of their own** (`DELTAFLOW_KEY_TABLES=all`). Their cache finds a busy group with no sort and no lock, and the figures below show no clear gain from replacing it.

## What it does to state

These are dev builds on a crowded machine, one run each, so only bytes and answers count. The bytes are `deltaflow_operator_bytes` at the last scrape. For a key table they include its undo log and
its noted keys, and not the indexes of its saved runs.

`deltaflow bench --barcodes --hold 600000 --steady --live-parcels 100000 --rate 4000 --seconds 40 --late-views --lookups 50 --replan busiest -- --workers 2`

| operator | runs: updates | runs: MB | key table: rows | key table: MB |
| --- | --- | --- | --- | --- |
| top 1 by hub, hour and parcel, with its losers | 529,454 | 9.7 | 509,302 | 20.9 |
| top 1 by parcel | 201,413 | 4.2 | 135,614 | 6.9 |
| `manifests`, with its schedule | 372,032 | 9.7 | 340,647 | 11.0 |
| `routes`, just after a replan | 12,247 | 0.08 | 12,000 | 0.88 |
| all 33 top 1s | | 19.6 | | 37.2 |
| all operators | | 98.1 | | 112.7 |

`deltaflow bench --barcodes --live-parcels 100000 --rate 4000 --retention 600 --lateness 300 --seconds 50 --kill-after 20 --lookups 50 -- --workers 2`

| operators, in MB | runs | `=1` | `=all` |
| --- | --- | --- | --- |
| 3 keyed tables | 4.0 | 7.3 | 7.3 |
| 27 top 1s | 12.2 | 24.1 | 24.5 |
| 45 sums | 6.9 | 6.8 | 8.5 |
| the largest sum, by kind, customer and service | 3.5 | 3.5 | 1.6 |
| 5 `DISTINCT`s | 1.2 | 1.1 | 1.5 |

All views were right in every run, through `kill -9` in the second set.

**Wrong guess.** We expected state to shrink, since a key table keeps no superseded row. At this size it doubles. Runs pack a row to the bit and merge soon enough that they held at most half as many updates again
as there were rows. A parcel's latest scan takes 51 bytes in the key table, close to the 47 of the spike, against 31 a parcel in runs. What the key table offers is one probe in place of searches and merges.
A smaller state must come from not storing copies, and from slabs.

## What it does to time

These are the medians of three release runs of 6577a96f on an idle machine, by default and with `DELTAFLOW_KEY_TABLES=1` in turn. [The record](measurements.md#6577a96f-in-turn-with-d54c0a1c) has the commands and every run.

| load | figure | runs | key tables |
| --- | --- | --- | --- |
| the main job, with barcodes and expiry | cores | 7.61 (7.20 to 7.81) | 7.85 (7.49 to 8.46) |
| | p99, ms | 131 | 150 |
| | steady memory, MB | 2,451 | 3,268 |
| | bytes of state a scan held | 148 | 182 |
| | bytes written a scan | 404 | 363 |
| 12 million scans of long journeys, in memory | µs of CPU a scan | 64.1 (60.2 to 68.9) | 64.2 (61.5 to 76.8) |
| | bytes of state a scan held | 80 | 95 |

**By itself the key table gains no CPU on either load**, and it costs the main job a third more memory. Its only gain is a tenth fewer bytes written there. We have not profiled these runs.

## Limits

- A key table cannot spill, and neither can its undo log, which a lagging join holds for as long as it lags. That is why the switch is off.
- A restart fills each table on its worker before the first tick, in time that grows with the table.
- A top 1 that keeps losers still looks up and then inserts, which is two probes.
