# What the log and the gateways cost, beside the dataflow

**Problem.** Every core counts against us, and every millisecond before a stamp is one that the cells can't have.

**How we knew.** CPU time by process and thread, and `perf record`, on a 32-core machine that was busy with other work.

| load | async threads and their helpers, cores |
| --- | --- |
| one process, 600 idle views | 0.01 |
| one process, 400,000 scans a second in large batches | 0.54, of 5.4 |
| twelve nodes, idle | 0.22 etcd, 0.07 stores, 0.04 sequencers, 0.04 gateways |
| twelve nodes, 400,000 a second from the referee (a quiet machine) | 0.31 etcd, 0.55 stores, 0.25 sequencers, 0.62 gateways, of 17 |

The profiles are flat: in one process no function has over 0.08 of a core. In a cluster most of it is the waking of threads.

**Options.** Four clusters side by side at 10,000 scans a second, which makes as many segments as full load does. One run.

| option | stores, cores | their wake-ups a second | their threads | sequencers, cores |
| --- | --- | --- | --- | --- |
| as it was | 0.241 | 5,853 | 73 | 0.068 |
| **new segments are read from memory** | 0.220 | 5,362 | 43 | 0.067 |
| and one async thread, not four | 0.193 | 4,268 | 39 | 0.050 |
| and **spare threads end after 250 ms**, not 10 s | 0.184 | 4,017 | 33 | 0.048 |

One async thread saves a twentieth of a core in all, and a large blob's checksum would then hold up a witness. We kept the slack.

**Not taken: one segment a tick, cut just in time.** It would save the stores two thirds of their work. But a write that misses
its tick then makes a whole tick's rows wait for the next, so the cut must come as early as the slowest write in a few hundred,
and by arithmetic every row waits about 9 ms longer. Freshness is the scarcer of the two.

**Taken: eight segments a tick, however many gateways.** Every cell reads every segment, so the reads grow with gateways times
cells: 20 gateways at 12 ms and 100 cells would make 170,000 a second. A writer now gathers for longer when the last ticks had
more than eight segments, up to a whole tick, which makes that 40,000. With two gateways nothing changes.

**An emptied store** copies mostly small segments, and waits for two syncs for each. With 32 copies at once in place of 8 it
caught up on 7,400 files in 2.8 s, not 6.2 (one run each, under load).
