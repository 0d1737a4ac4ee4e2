# Min, max and top-k when rows can leave

**Problem.** When a winner leaves, its successor must be found among the losers without reading them all. Marrow has a
minimum over every scan held, whose winner expires at every tick, and a top 25 over 600,000 parcels.

**Options.**

| option | state | cost of a change |
| --- | --- | --- |
| differential's `reduce` | 1 copy | the whole group: 43 ms a tick for the hot hub alone (earlier findings) |
| a tree of reductions over hash buckets, as first designed | up to 7 copies | a bucket at each level |
| keep each group in order, and read its head | 1 copy | wades through every retracted row that has yet to be merged away |
| the same, but read on from the last old winner (chosen) | 1 copy and the winners | the changes, and the places to fill |

The third fails on exactly the minimum above: rows leave from the front, so half of the front may be dead. But everything
before the last old winner is known to have won or gone, so it need never be read again. Only the chosen one was built.

Where losers can never win again (nothing leaves, or the worst leave first, as under `DISTINCT ON ... ORDER BY time DESC`
with a retention), only winners are kept. Each worker ranks its own share first, so no rows are stored under a hot key.

**Measured** (`cargo bench --bench operators`, 8-core VM). The minimum over 17.5 M scans: 0.065 cores and 2.6 bytes a scan.
The top 25 over the hot hub's parcels: 0.074 cores for 154,000 updates a second.

**Many small groups.** A search costs about 7 µs, which is nothing for one group and ruinous for a sliding `min` by instrument, where
every other expiry is some group's winner (`bench/workloads/moving_key.py`: 18.7 of 25.3 cores' worth of time in its ten `Top`s). So when
several groups are short at once, those of up to 64 rows are read whole, in one lookup. With runs in key order, which came at the same time, that
workload fell from 9.8 cores to 4.4.

## Losers that will never win

**Problem.** Under a retention or a sliding window, every row was kept as a loser, and then retracted, and both were merged several times. In
`bench/workloads/hot_group.py` that was a third of the time and half of the state. Yet a row can never win if enough rows ahead of it last as long.

| option | why, or why not |
| --- | --- |
| keep exactly the rows that may win, and read a group's at each change | a lookup for every row, and `min` of a serial number keeps them all |
| thin each batch, and have an operator retract the survivors when they expire | where groups are many and nothing is thinned, that is a whole second copy |
| thin in each batch and each merge, store no retractions, and pass over expired rows when reading (chosen) | below |

The planner adds the column that rows expire by, to the `Top` and to a window below it. Readers must agree to the millisecond with whatever expires
the rows, so both use one `Expiry`. It is only for `LIMIT`, `row_number`, `min` and `max`, and only where rows leave in no other way.

`cargo bench --bench operators -- --workers 7 --warmup 30 --seconds 15 --recording FILE`, with a retention of 25 s, alternating, on an 8-core VM.
Checksums of all output are equal.

| workload | cores before | after | state before, MB | after |
| --- | --- | --- | --- | --- |
| `hot_group` | 3.11, 3.11 | 2.74, 2.64 | 683 | 364 |
| `text_keys` | 12.6, 12.5 | 10.3, 10.8 | 1,739 | 1,664 |
| `moving_key`, whose groups have a few rows each | 4.21, 4.43 | 4.19, 4.26 | 653 | 680 |

We had hoped for twice that gain. What remains is sorting each batch, the retractions included, which a look at the last winner could spare where groups are few. [Shortlists](shortlists.md) now do that.

**Limits.** A change costs O(k) in its group, so `LIMIT 100000` is slow. A row that is inserted ahead of a long dead stretch
and then removed makes us cross that stretch again, until it is merged away.
