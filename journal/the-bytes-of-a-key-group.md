# The bytes of a key group

## The problem

The long job took 29.4 bytes of state for each scan, against a goal of 20, and about 22 of them were in the [key group](key-group.md). Most of those cannot leave memory.

## The account

These runs are the long job at an eighth of its rate and history, which has the same plan. They used the `quick` profile and two workers, on a shared machine at a load of 70 to 120.

```sh
deltaflow bench --barcodes --hold 24000000 --steady --live-parcels 2000000 --rate 50000 --seconds 62 --replan busiest --lookups 100
```

**Wrong guess.** We expected a key for every twelve scans. There is one for every 5.8, since the parcels that were under way when the history began are held too. So a byte for a key is 0.17 for a scan.

A temporary build logged the size of each array every 3 s. The second column is the mean of those readings over about 45 s. The first is arithmetic from the former layouts, except for the counts, which the metrics give.
The last is what the generator's values need, by arithmetic.

| bytes for a scan | before | after | entropy |
| --- | --- | --- | --- |
| the scans' packed rows, with those that have expired and the pages' dictionaries | 7.06 | 7.06 | 5.9 |
| their pages' indexes | 1.4 | **0.68** | 0.4 |
| their pages' headers | 0.23 | 0.23 | |
| the oldest slab, sorted by time, and new rows | 0.72 | 0.72 | |
| the group's index | 1.46 | 1.46 | |
| barcodes | 2.1 | **1.40** | 1.29 |
| holders, counts of rows, sets of ids and bounds on ages | 0.63 | 0.63 | |
| manifests' slots: 14, 13, 2, 15, 17 and 39 bits | 3.0 | **2.31** | 1.0 |
| latest scans' slots: 16, 9, 3 and 28 bits | 2.1 | **1.38** | 1.0 |
| undo logs and rescued rows | 0.2 | 0.23 | |
| keys that have changed since the last checkpoint | 0.46 | 0.46 | |
| the `DISTINCT`'s counts | 3.5 | **1.62** | 0.7 |
| **all** | **22.9** | **18.2** | |

## What each change gains alone

Each changes other arrays, so the gains add up.

| change | bytes for a scan |
| --- | --- |
| **The counts are packed to the bit.** An entry had 22 bits of code, 4 of id and 6 of count. Entries are now in the order of their ids, and each list of 32 ids chooses its widths. Its size is rounded as the allocator rounds it, so that room is now counted. | 1.9 |
| **Slots have no link to the undo log.** That was four bytes for each key in each table, although only the keys of the last second or so have entries. | 1.4 |
| **A page of dense ids marks the rows at which they begin.** It had nine bits for each id, where most ids have one row in a slab. | 0.7 |
| **Short keys are spelled in the group's own alphabet.** A barcode took 12 bytes, since only the bits that all keys agree in at either end of a word were left out. It takes 8. | 0.7 |
