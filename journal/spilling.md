# State larger than memory

**Problem.** Eight hours of Marrow is 11.5 billion scans, some 450 GB of state. A backlog touches parcels five hours old, so
cold state must stay reachable by key, while 400,000 live scans a second, whose keys are not in it, must not touch the disk.

**Options.**

| option | what it costs |
| --- | --- |
| the system's swap | a fault for each cache line in turn, and the indexes go too |
| differential's `columnar::spill` | 592 ms for one tick's probes, and nothing is ever dropped again (earlier findings) |
| an embedded key-value store | a second kind of state to share, compact and checkpoint |
| map run files into memory | resident size is up to the kernel, and a lost sector is a signal |
| large runs go to disk as they are made (until `94f1fed`) | no counting of uses; but the largest run holds live parcels too, and only the system's cache kept those at hand |
| pages go when they have been longest unused, and come back when read (chosen) | a lock for each page read; indexes stay in memory; a match reads a whole page |

It is [keeping keys in order](keys-in-order.md) that makes pages hot or cold. The page to go is the least recently used of 16 drawn at random, so
using one takes no shared lock. The index is exact, so a key that isn't in a run never causes a read. A lookup asks for all its pages before it reads
the first, and a merge for those of its next few pieces. The system is told to drop what was read or written, so its cache is no hidden second budget.

A page is checksummed. If the disk returns something else, the worker fails and the cell restarts from a checkpoint. If the disk is full, the page stays in memory.

**Measured.** [Sizing](../docs/sizing.md) has the plot. With a budget of 8 GiB the dataflow went on to 519 M scans and 19.5 GB, and peaked at 7.8 GiB. A scan took 8.4 µs
at 80 M, all in memory, and 11.2 µs at 500 M.

**It is not yet good enough with expiry.** `deltaflow bench --rate 400000 --hold 140000000 --steady --seconds 60 -- --memory 4GiB --workers 7`, with the load made on the same 8-core
VM, at `8e37ad3`. The answers were right, and backlogs for the oldest tenth took at most 2.2 s. For 35 s the cell was under a second behind. Then its reads rose from 80 MB a second to 200,
checkpoints stopped completing, and live rows came to be 14.7 s late. It peaked at 4.74 GB, against a budget of 4.29. We did not find out why. The moment is about when an eighth of the
largest arrangements is dead, so we suspect the merges that then begin: they read cold pages on the workers' own threads, and their output and a checkpoint's old runs crowd out the hot pages. A run at
540 M on 32 cores did not finish in the 14 minutes that we had.

**What failed, and wrong guesses.**
- Counting only the state is not a budget: `serve` had 1.6 GB besides. Now the keeper reads the resident size, and state gets what is left.
- That still gave 2,930 MiB for a budget of 2,500, and rising. The allocator gives back only whole huge pages, and evicted pages die one here, one there. Told to give back
  64 KiB, it stayed within 2,500 (on another machine, and for half as many scans). That costs about 4% of CPU time, so it begins only when memory runs short.
- Punching a hole for each dead page made 400,000 discards in four minutes. Blocks are now used again, and punched only when 128 MB lie unused.
- With 3,200 MiB for 160 M scans and expiry running, the engine crawled: it took in under 150,000 rows a second, read 130 MB a second, and overran by 8%. State was at its floor of
  half the budget, and indexes had taken much of that. Merges were also waiting for the disk a page at a time, which we then fixed, but did not measure apart.
- A checkpoint wrote each new run whole, so a merge that passed over gigabytes of cold pages had them all read and written again. It now reuses stretches of 64 pages.
- We took the worst tick of the long run, 11.3 s, for a merge. It was one row: a busy route had changed, and was joined again with its two million parcels and their scans.

**Left.** The stall under expiry. That route, which is the planner's to fix. A checkpoint holds a second copy of what has spilled, and a restore reads it all; sharing files would make a restart
independent of the size of the state. The indexes of cold pages could go to disk too, where keys are in order.
