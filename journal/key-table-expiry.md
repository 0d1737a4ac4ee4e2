# Expiry in a key table, and its share of memory

## The problem

The small benchmark (24 million scans, 2 million live parcels, 20,000 scans a second) was run once on 09e5c3b9 with 6 GiB, on a crowded machine.

| state | MB | written, MB a second |
| --- | --- | --- |
| `manifests`, the key table | 160 | 0.58, with its schedule |
| `manifests`, the schedule of expiry | 118 | |
| the latest scan of 3.68 million parcels | 125 | 1.66 |
| all operators | 1,402 | 8.06 |

The schedule is a second copy of every row. And under 1 GiB the tables' share was 314 MiB less the largest table, so the latest scans turned into runs at about 14 million scans.

## The options

| option | why, or why not |
| --- | --- |
| A schedule of keys alone | A barcode is half of the row, and each expiry would still be sorted and probed for. Not built. |
| A schedule of the next minutes, refilled by a sweep | Its horizon must be saved and its sweep paced. Not built. |
| Lists of ids by time | They take 4 bytes a key, and go stale when a row's time changes. Not built. |
| **A tree of lower bounds over groups of 16 slots** (chosen) | It takes 0.53 bytes a key, nothing is saved, and a row is deleted by its id with no probe. |

Runs cannot be searched like that, so a table that gives way makes its schedule then. The clock divides a leap by a sample of the slots.

A top 1 that forgets its losers uses the same tree. Of the retractions that have expired it takes only the latest time, and deletes the winners up to that.
With expiry those were half of its probes. A unit test counts that they are gone, but the gain in CPU was not timed.

The tables' share is now 397 MiB of 1 GiB, and 22 GiB of 32. At the 285 MB above for about 4 million parcels, the 240 million of an eighth of the day would take 17 GB. That was not run.

A restore adds rows without probing for them, and lets each page go once it is read. It reserved the size of the whole image, which can be three times the table,
so a table that fitted could come back as runs. It now reserves by a sample of the rows that are left. Its time was not measured, nor was that of packing a block, which now goes row by row.

## Wrong guesses

We expected images to make most of the writes. Both tables and the schedule made 28% of the operators' writes, so images are unchanged.
We also expected more CPU to gain. The key tables' own functions were about 9% of a profile of the main job at a quarter of its rate, and the search for keys 3.6%.

## What it costs, and what is left

- Giving way now includes making the schedule, within one tick. A table that has a schedule keeps it, even if it fits again after a restart.
- After a restart ids follow ranks, so each expired row costs two reads of 16 slots until the table has turned over.
- With more than half of the budget in tables, an overrun has rows refused sooner.
- Slots are no narrower. By arithmetic, a parcel's 71 bytes would lose 19 with one key and index for both tables, 6 with the undo links in a hash table, and 5 with six bits for a character.
  Without those, eight hours at a low rate (41 million parcels, 2.9 GB) do not fit the share of 4 GiB.
