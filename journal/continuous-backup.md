# Continuous backup

## The problem

`bench/scripts/disaster.py` showed what a disaster cost. With `deltaflow backup` in a loop, the loss of the site lost 0.5 to 9.7 s of input. A salvage lost 2.8 s from one store and 8.2 s from a log's bucket.
A mistaken `DROP TABLE` or `DELETE` lost everything since the last backup, and the audit log had one copy.

## The design

The leading sequencer ships the ticks of each 200 ms with their segments as one blob. The sequencer that compacts adds a snapshot every ten minutes. A restore is a salvage whose ticks come from those blobs, and the two share the code that replays them.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Who ships? | The leader, and for two seconds after it has lost the lead. | The holder of the compaction lease. That passes on after 3 s, so a dead holder would cost more than the second that is promised. |
| How is progress known? | Every tick states it. | Listing the place at each change of leader, with messages for the lag and a pin for the log. The tick serves all three, and survives restarts. |
| How are two writers kept apart? | They are not. Shipments may overlap, and a reader chains whichever it finds. | Conditional writes, which some servers ignore without saying so. |
| How often is a snapshot copied? | Every ten minutes. | Every one, which would also copy each small file before it is merged, and each rewriting of a keyed table. |
| How does input wait? | No rows are admitted beyond a lag. | Acknowledging only what has been shipped. That adds 200 ms and a write to every receipt. |
| What keeps an old moment's rows from expiring? | Commit time runs behind the clock by a span that is in the catalog. | A frozen clock. Running time comes from commit time, so there would be no snapshots, and no lease would end. |
| How does one table come back? | Its writes are sent again to a new table, through the log. | Exporting Parquet, which needs a second command and the table's definition as text. |

None of the alternatives was built, so they have no figures.

## Purges were the hard part

An earlier attempt, which was not kept, had three faults that an independent checker found. Each shaped this design, and each has a test in `crates/log/src/tests/continuous_backup.rs`.

1. **A restore after a purge lost later rows of a table with a version column.** A purged row must still replace its predecessor in the earlier moments, so it becomes a tombstone. But the purge had also let lower versions of its key in again, and the tombstone kept them out.
   Now the erasure first finds the keys that the purge removed, and drops all their earlier writes. Only the former values of *other* keys become tombstones, and a later form of the row replaces each of those before the purge's time.
   The same keys also answer a question that the condition cannot: after `UPDATE SET gone = true` and `PURGE WHERE gone`, the earlier form of the row must not come back.
2. **A moment whose tick held a transaction's definitions lost that tick's other writes.** The replay dropped the whole tick, since the transaction's rows were in the next. It now drops only the definitions. A salvage gains those writes too.
3. **One purge could cost all earlier moments.** Nothing is deleted for a purge now. Bases and shipments are rewritten, and the log's position keeps a purge's condition until the backup has it, so even one that falls into a gap is applied.

The erasure changes no moment's rows, because a restore applies each purge that is not yet marked as erased. So it needs no lock and may stop anywhere.
One wrong guess was that a purge's own tick would do for the moments *after* it. Halfway through an erasure, a key's last form may be gone while an earlier one is not, and the condition then finds nothing. So a restore applies the recorded keys at that tick too.

The seeded test compares whole restores and single tables with a model, at random moments, on copies of the place that were taken in the midst of erasures, while one call in eight fails.
Nine faults were planted one at a time, and each failed a test: no keys, no keys at the purge's tick, the whole tick dropped, stale files read, shipments not rewritten, no record across a gap, no hold on the log, no delay of the clock, and no check of tokens.

## Figures

`bench/scripts/disaster.py CASE --continuous PLACE --seconds 25` was run once for each line, on a development build and a machine with a load of about 150. The bucket was `s3s-fs` on loopback.

| case | place | acknowledged rows that were lost |
| --- | --- | --- |
| `site` | folder | 1 of 465 |
| `site` | bucket | 1 of 467 |
| `bucket` | bucket | 0 of 225 |
| `two-stores --lag 3` | folder | 0 of 275 |
| `drop` | bucket | 0 of 471, by `--restore` and by `RESTORE TABLE` |
| `delete` | folder | 0 of 261, by both |

The cost was measured by `deltaflow bench --rate 150000 --barcodes --lateness 15 --retention 20 --warmup 15 --seconds 20 -- --workers 4`, alternately without and with a folder to back up to, on the same build and at a load of about 100.

| | CPU for a scan, µs | p99, ms |
| --- | --- | --- |
| without | 16.3, 14.9 | 504, 972 |
| with | 14.4, 16.2 | 1,975, 576 |

The cost in CPU is within the noise, which is about a tenth. So these runs do not prove the goal of 5%, and their times say nothing about the goal of 10 ms. Each run shipped 121 MB, which is at most 23 bytes for a scan with its manifests, before any base.

## What is left

- An erasure reads and writes every shipment that has the table. For a table that takes all the input, that is the whole log of the time that is kept, and shipments are never merged.
- The keys that a purge has removed are held in memory while it is erased.
- An import's files are copied only once it has been committed, so the lag grows by the time that this takes.
- A leader that alone cannot reach the place keeps the lead, and so the backup waits.
