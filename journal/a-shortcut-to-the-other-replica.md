# A replica that does not gain on its twin

**Problem.** A replica that restarts beside a busy twin could stay behind for as long as the load lasted. The shard then had one replica, and `cluster up` never returned.

**How we knew.** `a_cluster_recovers_from_damaged_and_missing_files_of_state` failed once in CI: it waited 120 s for `cluster up`. That run's logs were not kept. Its workers have a budget of 1 MiB,
so every page is read from disk, and they are busy at 5,000 rows a second. On a crowded machine the same faults failed in the same way in one of eight runs, and in the one run that was confined to a single core.
In those, no replica was stuck. One had started from a checkpoint that was 15 s old, and needed 110 s to catch up.

**Cause.** Flow control follows the faster replica, and lets it be fully busy. Ticks back off until it keeps up, and then come closer again until it only just does. A twin of the same speed gains nothing.
The only remedy was to restart a replica whose lag had *grown* by two minutes, which a lag that stays the same never does.

**Wrong guesses.** We first looked for a deadlock after a damaged page, since the earlier recoveries of that run had taken 4 to 8 s. We found that such a page ends the merge thread for good, but workers then merge
by themselves. We also suspected the record of crashes, which needs four deaths where the run had at most three.

| option | for | against |
| --- | --- | --- |
| Input waits for the slower replica. | It always catches up. | A slow machine would cost more than a dead one. |
| Apply seconds of the log as one time. | It takes about a quarter of the CPU. | The replica must copy the history that it skips. It is not built yet. |
| **Start again from the twin's latest checkpoint.** | The transfer exists, and leaves out the pages that both have. It also ends a replay that hangs. | It is useless when the transfer takes as long as the gap. |
| **Keep the ticks' backoff while a replica catches up.** | It changes nothing unless the faster replica is struggling too. | Answers stay up to 150 ms later for that long. |

We built the last two. A replica takes the shortcut when the twin's checkpoint is ahead of its slowest view by more than a restart and a transfer would cost, and that gap has not halved in 12 s.
That time doubles at each shortcut, so a worker whose disk cannot take the checkpoint is in the end left to replay.

We also gave such workers some slack. Under a budget too small to be kept, the allocator returned every block at once, and every spilled page was synced and dropped from the system's cache within 50 ms.
A worker spent 44% of its CPU in the kernel. Both now count against 256 MiB, which is the least budget that is kept.

**Result.** With the first two changes, six runs of the same faults passed at a load average of 160 to 220, and the slowest recovery took 51 s. None of them took the shortcut, so the gain there is the backoff's, or chance.
The shortcut is shown only by its own test. The third change was not timed by itself.
