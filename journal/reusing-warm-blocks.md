# Reusing warm blocks of memory

**Problem.** The allocator's fast path for small blocks was the largest single entry in the main job's profile, at 5.6% of the samples, and the allocator as a whole had 9%. Nine tenths
of the samples in that path lay on the load from the new block. mimalloc hands out every free block of a page before it reuses one that was just freed, so we expected the block to be cold.

**What we tried.** `experiments/thread-cache.patch`, which applies to the commit that added it, gives each worker and merge thread a stack of freed blocks for each size up to 1 KiB.
We ran `cargo bench --bench operators -- --rate 400000 --retention 15 --warmup 20 --seconds 15 --workers 6` on a quiet VM of 8 cores, with each build in turn.

| build | cores of the workers and the collector, in three runs |
| --- | --- |
| with the stacks | 4.01, 3.94, 4.32 |
| mimalloc alone | 4.13, 3.93, 4.28 |

**Wrong guess.** We expected to gain 5%, and gained nothing that three pairs of runs can show. We did not find out why. The misses may simply have moved to the next instruction that waits for memory.

**Choice.** mimalloc stays as it is, which also keeps the program free of `unsafe` code. jemalloc, which has such a cache, had already been [no better](one-probe-for-all-runs.md#what-did-not-help).
