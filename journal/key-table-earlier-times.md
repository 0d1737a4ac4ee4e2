# Reading a key table at earlier times

## The problem

A [key table](key-table.md) overwrites its rows. But a join reads the time before its own, a lagging view one that is minutes old, lookups read about twenty times at once from other threads, and a backfill
both scans and probes one time for as long as it takes. A spike had compared eleven ways, and chose an undo log with jump links, and for a backfill rows that are rescued when they first change.
It left open other threads, probes of rescued rows, text, and positions that wrap around.

## The options

| decision | chosen | others, and why not |
| --- | --- | --- |
| finding an id's last entry | 32 bits in the slot. They are never cleared: a link counts only if the entry that it leads to has the same id, which also makes wrapping harmless. | The spike's hash table of changed ids. It takes no bytes for a key that has not changed, but one more cache miss for each update and probe, and rebuilds. It was not built again. |
| when a row is rescued | As its entry leaves the log. A snapshot begins as a time that holds the log, and becomes a rescue by itself after 3 s, once it holds more than a quarter of the table's size. | As the row changes, as in the spike. The caller would have to say in advance which snapshots will be long. |
| finding a rescued row | By id, in an array for each block of ids. A key that had a row keeps its id and its place in the index, so probes and scans need no second index. | A hash map for each block, which was built first. See below. |
| text in old rows | An entry takes over the strings of the row that it replaces. | Copying them, or counting references. |

## The figures

The method and its crowded machine are those of [the first entry](key-table.md). There are 4 million keys, and figures are ns of CPU over three seeds.

| ticks of 20,000 rows | update | probe | bytes a key at the end |
| --- | --- | --- | --- |
| no reader | 950 to 1,170 | 360 to 420 | 36.3 |
| a reader one tick behind | 1,030 to 1,170 | 390 to 450 | 37.0 |
| 20 ticks behind | 1,060 to 1,200 | 480 to 550 | 44.7 |

| ticks of 5,000 rows | update | probe | bytes a key at the end |
| --- | --- | --- | --- |
| one tick behind | 940 to 1,100 | 360 to 430 | 32.8 |
| 1,200 ticks behind | 1,370 to 1,480 | 1,180 to 1,250 | 133.6 |
| the same, with probes that follow only the links to previous entries | 1,190 to 1,440 | 6,400 to 8,080 | 133.6 |

| a snapshot held for 400 ticks of 20,000 rows | update | worst tick, ms | scanning it, for a row | bytes a key at the end |
| --- | --- | --- | --- | --- |
| rescued rows in hash maps | 1,660 to 1,880 | 54 to 61 | 1,040 to 1,220 | 56.2 |
| **in arrays, prefetched** | 1,240 to 1,250 | 42 to 96 | 360 to 380 | 48.9 |

The jump links by themselves make a probe of a minute ago five times as fast. We had guessed that hash maps would be smaller than arrays, since they hold only what changed. They were larger and much slower.

## Checks

The model test compares random lookups and ranges at every held time with a full copy, on blocks of eight rows. Fourteen bugs were planted in the log, the rescues, the ids, the slots and the images, and twelve failed it at once.
One that skipped the check of an entry's id passed, because no test's log reached 2^32. The log now starts just before that, and the bug fails.
The other still passes. It lets a stale deletion take the place of a later one while two rescues overlap, and would leak an id but change no answer.

## What is left

A *reader* that lags holds every change, at 80 bytes each for these rows where the spike had 45, because entries are not packed. The log is charged to the budget, but it cannot spill.
Each rescue looks at every entry, so many long snapshots of different times multiply that cost.
