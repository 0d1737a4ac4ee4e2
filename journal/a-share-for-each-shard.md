# Every cell read every row

**Problem.** Each cell fetched each segment whole, unpacked it, and kept its own rows. So the stores sent the rate times the number
of cells, and no cell's work fell below that of decoding the whole stream. Thirty-two cells at 4,000,000 scans a second read 50 MB/s
each, which took twenty stores, and a thousand nodes did not hold 1,000,000. See [shards.md](shards.md).

**Options.**

| option | what it costs | |
| --- | --- | --- |
| relays that read once and deal rows to the cells | A role that must survive failures, and one more hop in every tick. | not built |
| a segment for each leaf | Forty times the syncs and the names in a tick, and a batch is no longer one blob that is admitted or not. | not built |
| stores that filter rows for each reader | They would unpack each segment once for every cell, and need the catalog. | not built |
| one segment, with byte ranges in the tick | A bucket could serve ranges too. But ticks go through etcd, and would grow by the segments times the leaves. | not built |
| one segment of sealed *shares*, from which a store picks (chosen) | The gateway hashes and gathers each row once. A store looks one level into a blob. | |

A segment has a share that every cell needs, for replicated tables, and one for each leaf. A lone cell's segments have only the
first, so nothing is hashed for it. Cells no longer get the header, with its name for every producer. To leave a duplicate out they
need only to know whose rows are whose, and each share lists that.

**The layout is only a hint.** A cell still picks its own rows from what it is given, and a segment that was dealt for another
number of leaves is handed over whole. So no agreement is needed between gateways and cells, and a bucket, which can't pick, simply
sends everything. What must never change is which leaf of so many a row belongs to: a test pins the hash, and a table that gains a
column keeps its placement.

**Result.** Stores no longer feel the number of cells. The busiest took 0.56 of a core for 300 nodes at 100,000 scans a second, and now
takes 0.28. Four of them serve 4,000,000 a second with 0.3 of a core each.

The earlier figures were of 20 s, with nothing expiring. These are of 100 s or more with a retention of 60 s, which is harder: p99 about
doubles when expiry begins. One run each, on virtual machines of four cores whose neighbours took up to one of them. Other work on the
engine landed between the builds, so the differences are not all this change's.

| build | tick, ms | 4 machines, thousands a second: p99 ms | without hints | 32 machines | without hints |
| --- | --- | --- | --- | --- | --- |
| about `d288f80` | 100 | 400: 560 · 450: 792 · 500: 945 · 550: 1,036 | 300: 467 · 350: 764 · 400: 1,177 · 450: 1,533 | 3,000: 1,026 | |
| `388c090` | 100 | 450: 425 · 500: 517, 629 · 550: 844 | 350: 561 · 400: 697, 727 · 450: 989 | | 2,000: 1,476 |
| `388c090` | 150 | | | 3,000: 556 | |
| `1d4587c` | 150 | 550: 859 · 600: 822 · 650: 839 · 700: 1,448 | 400: 766 · 450: 1,338 · 500: 1,529 · 550: 1,537 | 4,000: 1,070 | 1,800: 1,245 |
| `0d3f490` | 150 | 650: 1,087 · 700: 1,250 · 750: 1,248 · 800: 1,571 | 400: 752 · 450: 1,059 · 500: 3,935 · 550: 2,988 | 4,000: 902 | |
| `0d3f490` | 200 | 550: 832 · 600: 594 · 650: 599 · 700: 948 | 425: 1,070 · 450: 1,078 · 475: 1,416 · 500: 1,065 | | 1,800: 890 |

**What limits it now** is the tail, and not the mean: at 4,000,000 a second the workers use 2.2 to 2.6 of their four cores. A tick is
complete only when the slowest of 16 squads has done it. At 3,000,000 a worker's time was 68% in operators and 16% in merges, and 7% each
in the collector and in all its networking.

**Wrong guesses.** We expected a layout by leaf to need a record in the log of which cut it was for. Counting the shares is enough.
