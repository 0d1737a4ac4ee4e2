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

## The stall under expiry

With 135 million scans held in 4 GiB, live rows came to be 14.7 s late (`8e37ad3`). Counting the reads, writes and merges of each second, by who did them, showed four causes.

1. **Merges ran inside ticks.** That slowed a run with nothing on disk as well. See [merging aside](merging-aside.md).
2. **Checkpoints read cold pages back one at a time,** to write them a second time. One took up to two minutes, and all the while held on to runs that had been merged away,
   and to the feed's old updates. The disk held three times the state.
3. **Workers wrote pages out themselves** when the keeper fell behind: up to 7 s in every 2, over all seven, queueing for one file.
4. **A change to a route** met every scan of its parcels, all over the disk. We put bursts of 48,000 reads a second down to that, and they ended with its cure. See [unread columns](unread-columns.md).

Reading the pages of expiring rows, our first suspect, was no cause. It takes about 700 reads a second, or 3% of a worker's time.

**One copy on disk.** Every page is in a checkpoint within seconds, and is mostly evicted much later. So the second and third causes have one cure.

| option | why, or why not |
| --- | --- |
| read ahead in the checkpoint | quicker, but still two writes and a read of each page |
| checkpoints point into the spill files | blocks are reused there, so safety would rest on an allocator that has to be rebuilt at each restart |
| pages point into the checkpoint's files (chosen, `9476f7e`) | those never change, and an open file outlives its name |

Evicting is now nearly always just forgetting. A stretch of pages that no checkpoint, reader or page has a lease on is punched out of its file, so the folder is about as large
as the state. A restore still reads and checks every byte: if it checked lazily, a damaged stretch would be inherited by each later checkpoint, and crash every restart.
The price is that damage to a checkpoint can now stop a running cell, if that has spilled.

`deltaflow bench --rate 400000 --hold N --steady --seconds 120 -- --memory 4GiB --workers 7` (4,295 MB), on 8-core VMs that also made the load. One run each, answers right.
The hosts took away 6 to 24% of the time, so a factor of two is noise. Where loading ended late, fewer scans were held than were asked for.

| | million held | p50, ms | p99 | worst | peak, MB |
| --- | --- | --- | --- | --- | --- |
| `f9af81a` | 84 | 1,582 | 42,866 | 43,325 | 4,952 |
| mergers | 99 | 503 | 6,861 | 7,570 | 4,689 |
| one copy on disk (150 s) | 70 | 214 | 1,074 | 1,299 | 4,244 |
| routes; state gives way by degrees; freed memory goes back after 50 ms (`0d3f490`) | 140 | 556 | 3,828 | 5,828 | 4,380 |
| without that last (`8c65e53`) | 139 | 358 | 837 | 1,137 | 4,492 |
| state may be squeezed further (`06d9116`) | 140 | 296 | 1,611 | 2,051 | 4,385 |

[Another entry](measurements.md#state-larger-than-memory) has the runs at 500 million.

## Keeping the budget

Counting only the state is not a budget, so the keeper reads the resident size, and state gets what is left. At first it evicted the whole excess at each look. But an evicted page
leaves a hole in the allocator's memory, and the resident size stays, so it went on until 800 MB were gone in a second. Now it gives up an eighth of the excess at a look (`share.rs`).

**What the rest is.** A heap profile at 400,000 scans a second, with 3.5 GB resident: 1.85 GB of state, 0.45 of the feed's last minute, 0.1 of all else, and over 1 GB that was free but not given back.
Pages, indexes and updates of similar sizes and very different lifetimes share the allocator's blocks. This is why small budgets are not kept, and nothing that we tried cured it:

| tried | result |
| --- | --- |
| give back pieces of 64 KiB, and not only whole huge pages | 2,500 MiB in place of 2,930, for 4% of CPU time. Kept, once memory runs short |
| give back after 50 ms, and not after seconds | 100 to 200 MB less, but 0.7 cores more in the kernel, just when the engine was behind. Taken out again |
| no huge pages; collecting oftener; other rules for reclaiming and choosing blocks | within 5% |
| leave rows only an eighth of a 2 GiB budget | pages went before they were saved, live rows were 9 s late, and the queues overran the budget by 16% anyway. With half, it was overrun by 27%, and they took 0.6 s |

**Other wrong turns.**
- Punching a hole for each dead page made 400,000 discards in four minutes. Spill blocks are now used again, and a checkpoint's holes are at least 256 KiB.
- A checkpoint wrote each new run whole, so a merge that passed over gigabytes of cold pages had them all read and written again. It now reuses stretches of 64 pages.
- We took the worst tick of a long run, 11.3 s, for a merge. It was one row: a busy route had changed.
- "Loading slows down as state grows" was mostly not about state. [The cells stood idle between helpings](backlogs-are-paced-by-the-replicas.md).

**Text keys.** `bench/workloads/text_keys.py` at 100,000 rows a second, for four minutes, on an 8-core VM (`d33087c`). Left alone, it took 3,290 MiB and 3.0 cores, with a p99 of 194 ms. Given 1,536 MiB, it
peaked at 1,555 and took 3.7 cores, with a p99 of 188. But its reads had reached 3,000 a second and were rising, as they must where keys have no order.

**Left.** Indexes take 5 bytes a scan and never spill; those of cold pages could, where keys are in order. A restore takes as long as reading the state. Pages want an allocator of their own.
