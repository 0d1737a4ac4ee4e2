# An emptied worker that kept starting again

**Problem.** In [an eighth of the day](an-eighth-of-the-day.md#what-stopped-it), a worker with 11 GB to copy gave up its replica after 102, 51 and 81 s, each time for a later checkpoint of its twin, and never caught up.

**How we knew more.** It happens at a twenty-fifth of that size if the worker is short of CPU. We emptied a worker of two shards that held 20 million scans at 20,000 a second, and held it to 1.1 times the CPU that it had used.
In three tries of 90 s it never caught up, and took the shortcut six times. We then added log lines for each step, which showed three causes.

1. **The copy's time was replayed.** A replica opened the checkpoint that it had chosen before the transfer began, so at 11 GB it was 45 s behind before it had done anything.
2. **Opening was taken for a replay that does not gain.** Workers build their key tables after the driver has started. The policy gave them 12 s, and knew nothing of what a start had cost.
3. **The policy watched the slowest view, which is starved on purpose.** Workers serve cheap views first. In one run the slowest lost 0.6 to 1.0 s a second for 40 s, while most views went from 19 s behind to 2 s. It then gained 8.6 s a second.

By its own formula the old policy should not have acted at 11 GB on a gap under 220 s. So the operators' figures for their state, or the slowest view's time, were not what it assumed. We did not find out which, and the new one also reads the size of the folder.

| option | outcome |
| --- | --- |
| Fetch later checkpoints before opening (chosen) | Rounds took 9.1, 3.3 and 1.5 s in the slowest run, and 3.4 and 0.9 s in the fastest. Members of a larger replica are invited once for each round. |
| Weigh the measured speed of the replay against the measured cost of a start (chosen) | See below. The first version still judged by the slowest view, and took one needless shortcut in three tries. |
| Delete the shortcut | It is the only thing that soon ends a replay which hangs on one blob, and the only way on for a worker that is exactly as fast as the log. |
| Apply many ticks as one time | Not built. A replica must be able to take over with the last minute of each view, tick by tick, and other shards take each time's messages from either replica. With the copy's time gone, the whole gap usually lies within that minute. |
| A spare that keeps a recent checkpoint | Not built. The fetching exists now, but the spare would have to pin the other shards' outboxes, prune its folder and take part in purges. The two replicas' files also share no names, so its copy of one is no start on the other. |

A shortcut now needs a gap of over twice the time of opening, plus 5 s. The replica is then watched for as long as a whole start takes, and only the second half of that counts.
It starts again if that would catch up sooner even at twice the gain that it has shown. At 11 GB that is a gap of at least 93 s, and a trial of at least as long.

## A tenth of the CPU to spare

These are the same three tries, on a machine whose load average was 60 to 290. No answer was checked in them. The two chosen changes were not run apart.

| build | redundant after, s | shortcuts |
| --- | --- | --- |
| before | over 90, over 90, over 90 | 6 |
| fetching in rounds, and judged by the slowest view | 43, over 90, 74 | 1 |
| and judged by most views until they have caught up | 61, 62, 62 | 0 |

With 5 million scans the second build took 25 and 19 s, and 5 s with no limit on its CPU. Most views gained 0.1 to 0.5 s a second, which is often more than the tenth. We take it that a replay spends less on waking threads.

## At 11 GB

The next eighth of the day ran the second of those builds, and its emptied worker caught up in **177 s, at the first attempt**. The worst live row meanwhile took 883 ms.

| step | took, s |
| --- | --- |
| fetching 11,311 MB, and then 2,226, 358 and 387 MB | 79, 16, 3 and 3 |
| loading and planning | 4 |
| until the slowest view had moved | 59 |
| until it had caught up | 10 |

Five seconds before the end, most views were 0.1 s behind and the slowest 68 s. That is just the state in which the old policy gave up. The first copy went at 142 MB a second, and the sender's limit of 250 would allow 45 s.

## Pins

A pin on the log ended after two hours, whatever its reader was doing. A report now carries a count that grows while the reader loads tables, backfills, or replays from far behind. An old pin lasts until neither it nor that count
has moved for 30 minutes. A replica that keeps up does not raise the count, so one whose checkpoints hang still loses its pin.

## A restart of a quarter of the long job

We killed `serve` with 50 million scans and 4.2 million live parcels, at 100,000 scans a second on four workers. In this one run, at a load average of 80, it was **fresh after 22.4 s**, against a goal of 20 s, and every answer was right.

| seconds | what the workers did | their core-seconds |
| --- | --- | --- |
| 0 to 4.5 | They built key tables. A fifth of that was one cache miss, in writing each row's slot. | 14 |
| 4.5 to 12 | They replayed the log. An eighth went to the kernel's clearing of fresh pages. | 24 |
| 12 to 21 | They applied the input that had waited, and counted the groups of a `DISTINCT` again, which took at least 3.5. | 25 |

Reading the checkpoint did not show: the four workers were 70 to 90% busy throughout, and 0.2 core-seconds went to `pread`. So opening in parallel or in sequence has nothing left to give on a fast disk.
What follows the size of the state is the key tables and the counts, which together are about a third. Saving either as it lies in memory would need a new form of image, and neither was built.

The whole long job was later restarted once on a quiet machine of 32 cores. It was fresh after **24.2 s**, with every answer right, so the goal is missed there too.
