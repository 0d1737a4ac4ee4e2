# Every cell read every row

**Problem.** Each cell fetched each segment whole, unpacked it, and kept its own rows. So the stores sent the rate times the number
of cells, and no cell's work fell below that of decoding the whole stream. Thirty-two cells at 4,000,000 scans a second read 50 MB/s
each, which took twenty stores, and a thousand nodes did not hold 1,000,000. See [squads.md](squads.md).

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
