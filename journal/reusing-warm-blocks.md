# Reusing warm blocks of memory

**Problem.** The allocator's fast path for small blocks was the largest single entry in the main job's profile, at 5.6% of the samples, and the allocator as a whole had 9%. Nine tenths
of the samples in that path lay on the load from the new block. mimalloc hands out every free block of a page before it reuses one that was just freed, so we expected the block to be cold.

**What we tried.** A patch, which 22b5ea65 last had among its experiments, gave each worker and merge thread a stack of freed blocks for each size up to 1 KiB.
We ran `cargo bench --bench operators -- --rate 400000 --retention 15 --warmup 20 --seconds 15 --workers 6` on a quiet VM of 8 cores, with each build in turn.

| build | cores of the workers and the collector, in three runs |
| --- | --- |
| with the stacks | 4.01, 3.94, 4.32 |
| mimalloc alone | 4.13, 3.93, 4.28 |

**Wrong guess.** We expected to gain 5%, and gained nothing that three pairs of runs can show. We did not find out why. The misses may simply have moved to the next instruction that waits for memory.

**The first choice** was to leave mimalloc as it was. jemalloc, which has such a cache, had already been [no better](one-probe-for-all-runs.md#what-did-not-help) for memory or for loading.

## The second attempt: columns, and not only small blocks

With call stacks, the allocator had 15.7% of all samples on `unhinted_operations`, and no caller had more than 1%. Copying and clearing had another 10%, much of it waiting for the block that was being written.
A column of a usual chunk takes 2 to 64 KiB, so the first attempt had left every one of those cold.

The machine had a load of 100 to 200 on 32 cores, and two copies of one program on different cores differed by up to 30%. So the variants ran at the same time on the same two cores, with two workers each, and one run of each.
The figures are the cores of workers and collectors in `cargo bench --bench operators`, with a retention of 7 s.

| blocks that are kept | `unhinted_operations` at 50,000 a second | Marrow with barcodes at 65,000 |
| --- | --- | --- |
| none | 3.11 | 1.95 |
| up to 1 KiB, and 16 KiB of each size, as in the first attempt | 3.09 | not run |
| up to 64 KiB, and 128 KiB of each size (chosen) | 2.80 | 1.72 |

So the first result was right, and so was its suspicion: warm small blocks gain nothing while the large ones are cold.
We also tried mimalloc's settings for purging, retaining and collecting pages, but only across different cores, where the difference was within the noise.

**What it costs.** `crates/allocator` has `unsafe` code, as any global allocator must. A thread holds up to 5.5 MiB that no account is charged with, or about a 400th of a small budget.
The size classes are mimalloc's own, so no block is larger than it was.
