# Postponing the runs of an index that nobody probes

**Problem.** A stream that is joined with a dimension is stored by that key, in case the dimension changes. Each such index wrote a run of a few hundred rows on every worker at every tick.
On the independent workloads, writing those took 7 to 9% of the samples, and the small merges that follow another 4 to 10%.

| option | why, or why not |
| --- | --- |
| Keep no index, and sweep the stream when the dimension changes. | An everyday change to a dimension would read the whole stream. |
| The deferred changes that a top-k has for its losers. | They are written as one time, so no reader may exist. |
| **Keep each step's changes unsorted until a read needs them, or they make a large run** | Chosen. A join takes a snapshot of a side only when the other side has changed. |

The changes are still consolidated at each step, by hashing, since a join must not multiply rows that cancel. That costs 2.3% of the samples on `depot_dashboards`.
After a read the next two steps write at once, so an index that is probed at every tick works as before.

[The gain](mirrored-dimensions.md#how-it-was-measured) is 1 to 2% on Marrow, and 3 to 6% on the independent workloads. On `depot_dashboards` the rows merged for each row of input fell from 44 to between 31 and 36.
That build also had a quicker sort in the collector, and a higher price for a mirror's changed keys.

**A slip in the measured build.** It wrote all postponed changes at each maintenance, every 0.8 s, which put 7% of the CPU in one burst. A busy index now waits until it has a full run. Only the server's figures include that fix.

**What it costs.** An index holds up to 1 MiB unpacked on each worker. A checkpoint has the worker write those changes first, at up to about a millisecond for each index.
In one pair of runs, empty ticks took 0.083 cores where they had taken 0.075.
