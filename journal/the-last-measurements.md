# The last measurements of 0.5.0

**The question.** [The earlier comparison](the-short-and-the-long-job.md) came before the key group was packed, joins stopped storing matched rows, and the scheduler began to prefetch. What does the final engine, 9621a35d, take beside release 0.4.0, and what do the cases show that nobody had run?

## The long job

The two release builds ran in turn through `bench/scripts/figures.py`, on a virtual machine with 32 AMD EPYC cores that ran nothing else. Every answer was right, and no run is left out.

| build | p50, p99 and worst, ms | cores | peak memory, GB | bytes a scan | load, million rows a second | the cores' wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 72a31b1b | 99, 371, 478 | 10.07 | 13.2 | 34.6 | 1.05 | 2 |
| 9621a35d | 133, 193, 229 | 5.64 | 10.3 | 22.2 | 1.57 | 2 |
| 72a31b1b | 102, 374, 526 | 10.50 | 12.8 | 34.5 | 1.01 | 3 |
| 9621a35d | 157, **438**, 748 | **6.39** | 10.6 | 22.7 | 1.54 | 638 |
| 72a31b1b | 100, 389, 511 | 10.01 | 13.9 | 34.6 | 1.00 | 87 |
| 9621a35d | 133, 199, 231 | 5.57 | 10.4 | 22.5 | 1.71 | 12 |

The pairs take 0.56, 0.61 and 0.56 of the cores. **By its worst run the job misses both 0.6 and 250 ms.** That run coincides with the host's withholding of cores, but the wait was counted together with the two short jobs that followed, so the cause is likely and not proved.

The state fell from 29.4 bytes to 22.5, and the goal of 20 is missed. The CPU did not fall, from 5.5 cores in the earlier comparison. One run of 6260ab57, which has the smaller state but not the prefetching, took 5.91.
So the packing and the prefetching seem to cancel, although those runs were not in turn. Loading is about 7% slower by the medians.

The short jobs ran after each long job of 9621a35d, and [the manual](../docs/operations/performance.md#the-main-job) has them. They were not run in turn with 72a31b1b, which took a median of 5.7 and 14.3 cores in the earlier comparison.
Their medians of 4.4 and 9.7 cores are higher than the 4.0 and 9.0 of that comparison. The first round, in which the host withheld nothing, took 3.9 and 9.0. So these runs show no gain from prefetching, and cannot rule out a loss.

## The other cases

Each ran once, in the `quick` profile, on another idle machine with 32 cores. The manual has their figures.

- **Hints no longer matter to the bytes.** Without them the long job takes 22.3 bytes, where it took 36, and keeps its p99 with its lookups.
- **Longer ticks are a large part of the short job's gain.** With a freshness of 125 ms it takes 5.4 cores, which is about what 0.4.0 took at a similar p99. The machines differ, so this is rough.
- **The independent sets have gained little.** They take 7.4, 13.5 and 11.9 cores, where an earlier release took 10 to 13.5. The work that was meant for them, which is placing light subplans on one worker and the star join, was not built.
- **`held_out.py` was run only after the last change to the engine.** It kept up, with right answers, on 14.1 cores. Its p50, p99 and worst were 449, 1,224 and 1,381 ms, so it fares like the worst of the other three.

Three times the rate and the comparison with other engines were not run. The cases with 6 GiB and with a restart ran once on 6260ab57, and missed their goals.
