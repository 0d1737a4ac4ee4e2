# A warm restart, and two things that a long run would have met

## Where a restart's time went

We killed `serve` under Marrow's load with real journeys, started it again at once, and read its lag, CPU time and disk traffic twice a second. The state had the forms that came before key groups.
With 30 million scans on a crowded machine, the process was fresh after 23 s:

| seconds | what it did | cores |
| --- | --- | --- |
| 0 to 5 | It opened the checkpoint, and read 0.3 GB. The most common sample was a switch of tasks. | 0.9 |
| 5 to 9 | Workers read 1 GB of cold pages, and built their key tables. | 2.5 |
| 9 to 23 | They replayed the log, and caught up with the input that had waited. | 3.5 |

**Opening was bound by waiting.** Most of a checkpoint's pieces are a few seconds of one view's changes. Each passed through four threads, and each read dropped its blocks from the system's cache,
although the next piece usually lay in the same block. Now four threads each read, check and decode a megabyte of pieces at a time, and drop the blocks afterwards.

**Cold pages were read singly.** Now four more threads read the files in order into the system's cache, if all pages would fit in the free part of `--memory`.

Each figure is one run on an idle virtual machine of 8 cores, with six workers, 80,000 scans a second and `--memory 14GiB`. Every answer was right.

| disk, and scans held | build | opened after, s | oldest row, s | fresh after, s |
| --- | --- | --- | --- | --- |
| 2 GB a second, 48 million | before | 3.0 | 9.8 | 12 |
| | batches | 0.9 | 7.1 | 9 |
| | batches, and reading in order | 0.9 | 6.6 | 8 |
| capped at 3,000 operations and 250 MiB a second, 24 million | batches | 4.6 | 20.7 | 25 |
| | batches, and reading in order | 5.6 | 12.3 | 14 |

On the fast disk, reading in order gains nothing that one run can show, since that run also had 1.5 s less to replay. On a disk like a cloud's it nearly halves the time.

**What was not done.**

- The long job was not restarted, so the goal of 20 s is not shown. What remains on the fast disk is CPU on the workers, for building key tables and for the replay.
- State that is larger than the budget still starts cold, since nothing outside the state knows which pages will be needed.
- A checkpoint is still saved by one thread. That thread had 5% of the samples, so it was not the first thing to mend. Its time matters only through the length of the replay.
- Room on disk for a replay is only what it was: a replay may spill into most of the disk's reserve.

## A restarted worker never rejoined

With a slow bucket, [the checker](checking-the-promises.md) saw workers give up their replicas again and again as "cut off from the log". A new follower of the log must first read everything since the last snapshot.
A leader that has not done so within 15 s makes way, and the follower was thrown away with the attempt. The worker then waited for a second follower to reach the head, threw that away too, and began a third. Opening a checkpoint began a fourth.

`a_restarted_worker_rejoins_however_long_it_takes_to_read_the_log` makes that reading take 17 s. Without the fix the worker was not back after two minutes. The checker's own seed was not run again, so that this was its only cause is an inference.

| option | outcome |
| --- | --- |
| Count a follower that makes progress as in touch | Not built. One slow blob shows no progress, and a worker that is really cut off should make way for a spare. |
| Keep one follower from attempt to attempt | The new test passed, and both tests of the shortcut failed. Their follower waits two minutes for one blob, which a follower that begins at a later snapshot never needs. |
| Keep it, race it against a new one while standing aside, and go on with the first to reach the head (chosen) | It is never slower than either. A worker that is not about to lead drops its follower. |

## etcd warned about every request

With `--client-cert-auth`, etcd looks for a user's name in the caller's certificate, and logs a warning whenever the request came through its JSON gateway, as all of ours do.

| option | outcome |
| --- | --- |
| A higher log level | It would hide the warnings about slow disks too. |
| Leave out the `Accept` header, by which etcd knows such a request | Our HTTP client always sends one. |
| Leave out the flag (chosen) | `--trusted-ca-file` makes etcd demand a certificate whatever that flag says, which its maintainers have documented and chosen to keep. The tests that call every port with no certificate and with a stranger's still guard this. |

The test of default certificates now reads the members' logs, and failed with the flag.
