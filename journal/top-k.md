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
every other expiry is some group's winner (`workloads/moving_key.py`: 18.7 of 25.3 cores' worth of time in its ten `Top`s). So when
several groups are short at once, those of up to 64 rows are read whole, in one lookup. With runs in key order, which came at the same time, that
workload fell from 9.8 cores to 4.4.

**Limits.** A change costs O(k) in its group, so `LIMIT 100000` is slow. A row that is inserted ahead of a long dead stretch
and then removed makes us cross that stretch again, until it is merged away.
