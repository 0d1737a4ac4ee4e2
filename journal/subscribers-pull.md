# Many subscribers, some of them slow

**Problem.** Marrow's views change about 370,000 times a second, and 2,000 dashboards watch them. One of those will always be
on a bad network, and it must neither hold up the others nor fill our memory.

**Options.**
| option | encodings of a change | memory for a stuck subscriber | what it costs |
| --- | --- | --- | --- |
| a queue for each subscriber, filled by a broadcaster | 1 | its queue's bound | a bound that a large opening or a resume overflows; two paths, live and resuming |
| each subscriber reads the feed and encodes for itself | one a subscriber | one piece | CPU in proportion to the audience |
| each reads the feed; the first to reach a change leaves its bytes there | 1 | one piece | a lock and a second of bytes for each change |

**Choice.** The last. The feed holds a minute of changes anyway, for `after=`, so it is the queue, and a subscriber is a
position in it. Live and resuming subscribers run the same code.

**A trap.** Left alone, a slow subscriber would find out only when the history that it wants has gone, and then it could
not resume. So one that has lost ground for 20 s is ended, and the kernel closes a connection that takes nothing for 30 s.
Losing ground is judged by our own clock and not by lag alone, since one that resumes after 59 s starts far behind, and
commit time jumps after an outage.

**Measured.** `bench/scripts/many_clients.py subscribers`: 190,000 rows a second into 600 views, each row changing one group. One
subscriber follows them all and the others three each. Release build, one run each, on a shared 32-core machine at a load
of 65 to 80. The cores are those of the async threads, so they include taking the rows in and writing the log.

| subscribers | sent | cores | acknowledgement, p50 and p99 |
| --- | --- | --- | --- |
| 1 | 22 MB/s | 0.44 | 25 and 46 ms |
| 2,000 | 240 MB/s | 0.93 | 58 and 140 ms |

Eleven times the bytes cost about twice the CPU. In profiles of the two, writing rows as JSON took much the same time (126 and
149 samples in 5 s), which is the sharing at work. What grows is a write to each socket at each tick.

**Catching up.** A subscriber that resumes is given up to a second's changes in one step, and used to get one `complete` at the
end of them. It now gets one after each time. With the referee at 300,000 scans a second and a gateway paused nine times, the
worst freshness around a pause was 719 ms at the median before, and 676 after; the worst of all was 801 and 828 (one run each, on a
busy machine). About 640 is the floor, since that client waits 500 ms before it resends.

**What is left.** All 2,000 wake at once, on the threads that also acknowledge batches. That is probably why the p99 triples,
though the script's one thread shares the blame. If it matters, give producers and dashboards different gateways; no code needs to change for that.
