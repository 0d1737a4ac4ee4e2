# Merges made every worker wait for one

**Problem.** With 135 million scans held and expiry running, the engine fell from 400,000 rows a second to under 200,000 for 15 s at a time.
We had put that down to the disk. In the main job, with nothing on disk, p99 was at its limit of 250 ms.

**How we knew.** The same run with room for all state in memory (`--memory 16GiB`, 7 workers on an 8-core VM, `f9af81a`) slowed at the same moments, while the workers
were busy for only 3.7 cores of 7. They were waiting for each other. Differential's spine gives every merge that is under way fuel for 8 to 16 times the rows of
each batch that goes in, so a large merge is done in bursts, inside ticks. We timed bursts of 100 to 740 ms under spilling, and of 60 to 75 ms in the main job.
A tick takes as long as its slowest worker, at each of its few dozen exchanges.

**Options.**

| option | why, or why not |
| --- | --- |
| less fuel | the spine panics if a merge isn't over when the next batch reaches its level |
| merge when the worker is idle | a worker is idle between two exchanges, for a moment of unknown length; and a read from disk would still block it |
| a second thread that works ahead of the fuel | most merges begin in a cascade, and get their first and largest helping of fuel at once |
| tell the spine that every merge is instant, and let a batch hold runs that are being merged elsewhere (chosen) | the spine still says when runs meet, and no code counts fuel any more |

Merges of under 16,384 rows stay with the worker. If the merger falls so far behind that one batch has 64 runs, the worker finishes the merge itself.

**Measured.** One run each, answers right.

| | before | with mergers (`3245856`) |
| --- | --- | --- |
| the main job in steady state, quiet 32 cores: p50, p99, worst, in ms | 107, 280, 357 | 91, 135, 180, together with [a change to the pace of ticks](tick-length.md) |
| its cores | 7.5 | 7.8 |
| 100 M scans in 4 GiB, 8-core VM: worst, in s | 43 | 7.6 |

**Spreading them.** All workers hold about as much, so their largest merges come together. At 480 million scans that was seven mergers at full speed for 14 s, on eight cores that the
workers needed, and live rows were a second late. A merge of over a million rows now gets a fifth of its thread's time, until one has waited a minute.

**What it costs.** Large merges no longer count towards an operator's busy time, only towards its worker's. Dead rows stay a little longer: spreading took a steady state of 24 million scans
from 3,168 MB to 3,289, at the same 5.1 cores and much the same latency (one run each, side by side on a busy machine).
