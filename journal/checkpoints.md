# A restart must not start over

**Problem.** Holding 50 million scans under the 600 views, with 50,000 a second arriving, `kill -9` to fresh answers must
take under 15 s, with peak memory within 1.25 times the steady figure. A subscription must resume across it.

**How we knew.** Taking in those scans from nothing took 142 s on an 8-core VM. Restoring has to recompute nothing.

**Options.** `deltaflow bench --rate 50000 --hold 50000000 --kill-after N` gives the last row. The second is the same load,
killed by hand 12 s after a checkpoint, on a 32-core machine under a load of 100, where the engine got about 4 cores.

| option | kill to fresh | memory | what it costs |
| --- | --- | --- | --- |
| rebuild from the tables | not tried; see above | | kept as the last resort |
| a checkpoint 10 s after the last one ended | 17 s: 4 s to load 3.1 GB, 13 s to replay | 4,985 MB at peak, 5,380 before | 1 to 3 s of one thread each |
| a checkpoint every 5 s | 3.2 s | 4,446 MB at peak, 1.12 times steady | 0.2 to 0.65 s of one thread each; 2.8 GB of disk |

The two rows differ in their machine, and in the engine's version, far more than in their interval. What the first shows is
that replay costs about what the ticks cost when they were live. So a cell with few cores to spare needs a recent checkpoint
more than a fast load. The last row was killed 2 s after a checkpoint; 5 s is the worst case.

**Where it stands.** The same command with `--kill-after 30`, one run each. The files were in the page cache.

| machine | commit | kill to fresh | memory: steady, peak | a scan in the tables |
| --- | --- | --- | --- | --- |
| 8-core VM | 71f05ff | 0.9 s | 3,095 MB, 3,231 (1.04 times) | 8.9 bytes |
| the same, killed at 30, 32 and 34 s | just before 87f22d1 | 1.6, 1.5 and 1.8 s | 1.05, 1.06 and 1.04 times | |
| 32 cores under a load of 200, of which it got 1.8 | just before 24583e6 | 8.0 s | 3,216 MB, 3,579 (1.11 times) | 8.9 bytes |

Under `perf record` at 200,000 scans a second, checkpoints had 2.5% of the process's samples, spread thinly over serializing and
the kernel's writes. Splitting families and keeping the feed had 1.8%. We left both alone.

**What is written.** State is immutable runs, and a feed is immutable updates, so a checkpoint remembers by address what it
has written, and writes the rest. Things that die together share a file, dead pages are punched out of it, and one that is half dead all the same has its survivors
written again. The last two checkpoints are kept. Plans are not saved, since they follow from the catalog, and a node
finds its state by its hash: a release that plans a view differently recomputes just the nodes that differ.

**What is trusted.** Nothing. Each piece has a checksum, and a checkpoint names the time of its last tick, which must be in
the log. (We first compared only how far each had got, which let in the checkpoint of an older, shorter log.) The order
of resort is one's own newest, one's own older, the twin's, and then the tables, except that the twin's goes first once
it is 30 s fresher. Parts from two incarnations of a cell are never mixed, though their contents ought to agree.

**Wrong guesses.** At 10,000 scans a second a restart took memory from 505 MB to 1,125 MB. We suspected the ticks in flight
during replay. It was the loader: with a blocking task for each piece, the runtime started some 120 threads and kept them,
and the allocator gave each huge pages of its own.

| loader | threads after the restart | MB before the kill | MB 2 s after |
| --- | --- | --- | --- |
| a task for each piece | 153 | 505 | 1,125 |
| the same, without huge pages | 264 | 416 | 500 |
| one reader and four decoders | 35 | 440 | 408 |

**Choice.** Every 5 s, with one reader and four decoders. Where state is mostly on disk, workers read their cold pages from these same files: see [spilling](spilling.md).
