# Every fault campaign, with its commit

This entry records each campaign of [the fault suite](../docs/internals/faults.md). It uses [the words of its time](words.md).

## The campaign at `9aabc99`

This check was made by someone who wrote none of the code. **No answer was wrong, and nothing that had been acknowledged was lost.** But
**`lagging-view` failed in two ways**, both of which delayed `cluster up` until a slow view is suspended.

The 25 runs dealt 1,648 faults of 66 kinds, and recomputed 4.57 million answers over 754,000 batches. Each had a virtual machine of 8 cores to
itself, and lasted 480 s unless it was aimed at a few faults. Every seed but 1 was new.

| seed | engine | faults | violations |
| --- | --- | --- | --- |
| 9101, 9103, 9105 | `cluster`: plain, `--secure`, and `--kafka` | 92, 84, 89 | none |
| 9104, 9132, 9125 | the same three with `--isolate --drives` | 104, 113, 102 | none |
| 9108, 9130 | `--isolate --drives`: spilling, and at 100,000 rows a second | 110, 101 | none |
| 9102, 9107 | `shards`: plain, and with `--isolate --drives` | 81, 98 | none |
| 9106, 9122, 9124 | `--isolate --drives`: `root-shards` (secured, with Kafka), `many-shards` and `wide-cluster` | 79, 73, 98 | none |
| 9121, 9123 | `serve --drives`: with Kafka, and secured | 167, 122 | none |
| 9126 | only `hostile-tokens`, `wrong-configuration` and `failed-reads` | 28 | none |
| 9131 | only `wrong-configuration`, `failed-reads` and `resize`, on `shards` | 18 | none |
| 9127, 9128 | only Kafka's faults; only exploding views and queries | 61, 16 | none |
| 9112, 9113 | `slow-worker`; `full-worker` | 2, 2 | none |
| 1, 9109, 9110 | `lagging-view`: on `cluster` twice, and on `serve` | 2, 2, 2 | none |
| 9129 | `lagging-view` on `shards` | 2 | **one**: a slow view held back recovery for 102 s |

The simulation passed the schedules `0..4000`, `700000..706000` and `800000..810000`, with 950,000 faults. No run used a bucket, and no fault was dealt to a whole machine.

### What `lagging-view` found

**With several shards, a slow view keeps every restarted replica from counting as caught up.** Clients are served meanwhile, but the gateways say that
they are not ready, and `cluster up` returns only when the view is suspended. Seeds 9140 and 9141 failed alike, and so did both runs of `ca97f49`, so the
defect is old. The fault had not been part of a campaign on that shape. `messages_current` in `crates/cluster/src/replica/caught_up.rs` waits until the messages of *every* view have been sent up to
the log's head.

**With one shard, the same happens to a worker that restores from the other replica's checkpoint.** It does not count as caught up until it has a checkpoint of its own,
and `keep_saving` in `crates/cluster/src/replica/checkpoints.rs` waits for the slowest view. Recovery took 103 s. This needs workers of unequal speed, so that one has the later
checkpoint. We pinned both workers to one core for the first 25 s of seed 1, and then freed `worker-0` and gave `worker-1` two busy loops for company.

**The fault has a mistake of its own.** It sizes its work by trial. If a trial takes between 68 and 95 s, the subscriber stops listening as soon as it has seen that trial's
stamp, and later resumes from a time that the view has rightly forgotten. Of five runs with unequal workers, two ended in a 410 and three in the slow recovery above. That this mistake
caused the 410s is an inference: a run that printed its trials showed one of 78 s that left the subscriber 76 s behind, though that run resumed before the history was trimmed. The subscriber now listens until it is near the present.

**Both delays have since been mended.** A replica now knows how far it has sent each view's messages, and does not wait for a minority of views that are over 10 s behind. If the other
replica serves such a view, this one still does not count as caught up. A checkpoint that is fetched from the other replica is now written to the worker's own disk, and counts as its own.
Seed 9129 on `shards` and seed 12 on `serve` then passed, once each on a shared machine. The runs with unequal workers have not been repeated.

**An earlier failure of seed 1 on an overloaded machine** had one worker suspend the view before the crash, after which the fault doubled its rows until they were refused.
With unequal workers `ca97f49` fails in just that way, because one slow worker could then suspend a view alone. None of the runs of `9aabc99` did.

### The planted bugs

All 30 were run, and 34 of their 37 checks failed as they should. The three that passed have been dealt with as follows.

| planted bug | what missed it | what was done |
| --- | --- | --- |
| `sweep-takes-unpublished-snapshots` | The simulation in 4,000 schedules, and every test of the log. Under leases two sweeps seldom overlap, we think. | A new test resumes a sweep after a later snapshot. |
| `overtaken-source-commits` | The Kafka test, in three runs of five, since it depends on a race. | The patch names the log's own test, which has no race. |
| `store-is-not-repaired` | The fault suite, rightly: repair has gained a second path, which the patch left working. | The patch breaks both paths. |

**One more was caught for the wrong reason.** With `store-confirms-before-writing`, `stalled-syncs` no longer reported a batch that was acknowledged while syncs hung.
In two runs only the check of disk use failed. We guessed that the stalled writes of the heavier load took all of a store's turns to write, but a probe of one row was not acknowledged
either. Its answers showed the cause: a writer asks the stores a second time whether they hold its blob, and the patch had left that answer honest. The patch now breaks both answers.

## The campaign at `79182f6`

No answer was wrong, and nothing that had been acknowledged was lost. But one run failed: a Kafka sink stopped for good after its broker was killed. That has since been mended.

**The campaign** dealt 1,371 faults of all 60 kinds. It recomputed 2.59 million answers, over 349,000 batches and 125,000
transactions. The runs went up to four at a time on three virtual machines of 8 cores, which they saturated. The runs that
passed had 1,245 of those faults, and the runs without Kafka 949. Three more without it followed, for 280 s each, and passed 206 faults:
`--isolate` with seed 15, seed 16 on `root-shards` and seed 17 on `wide-cluster`. That makes **1,155 faults without Kafka, and no violation**.

| seed | engine | faults | violations |
| --- | --- | --- | --- |
| 1 | `cluster`, with Kafka | 126 | **one**: a sink stopped, behind a transaction that the broker had left hanging |
| 2, 5, 9 | `cluster`: secured, spilling, and with a bucket | 137, 136, 56 | none |
| 3 | `wide-cluster` | 153 | none |
| 4, 10, 11 | `shards`, `root-shards` (secured, with Kafka) and `many-shards` | 119, 106, 110 | none |
| 6, 14 | `serve`: with Kafka, and secured | 190, 198 | none |
| 7, 8 | exploding views, with 16000MiB and 8000MiB | 26, 10 | none |
| 12, 13 | `lagging-view` | 2, 2 | none |

The broker's own log showed that it had called that transaction committed and never closed it, so
[the cause is in the broker](faults-found.md). It is a failure all the same, since a sink
is to survive kills on either side. It is rare: a second run of that seed (164 faults) did not meet it, nor did 431 more kills of a broker.
The failed run's whole record was still checked against every promise, and held, also after the last rebuild from the log. Only its closing
steps were skipped: the audit of transactions, and the reading of every view from every gateway.

**On three virtual machines** there was no violation in 17 faults, and 186,000 answers were recomputed (`--http`, `--seed 1 --seconds
480`). They lost power one at a time (4, once with a disk) and all together (5, three times with a disk). They also had clocks three hours out (2),
partitions (2), pauses (2), a disk held to 20 operations a second, and delay with loss. No node exited by itself, and no fault of one
machine held up acknowledgements or `complete` for as long as a second.

**The simulation** passed 99,999 of the schedules `0..100000`, with 4.8 million faults. In 70298 its own last read
[outlasted what it was reading](faults-found.md). With that mended (`fd7ce33`), which changes no other
schedule, it and the rest of `64000..80000` passed.

**The referee** passed seeds 1 to 5, each with some 30 faults and 9,000 comparisons, and each alone on a machine of 8 cores. Its flags were
`--rate 50000 --nodes 12 --isolate --seconds 300 --lateness 60 --retention 75 --faults kill,pause,cut,wipe,rollback,kill-all
--max-failover 2`, on Marrow's workload. Seed 4 took two runs. In the first every promise held, but the referee declared itself invalid for sending
88 ms late where it allows itself 50, on a machine whose host was taking its cores.

**The fuzzer** ran all 15 targets for 7 minutes, together on 4 cores, and found nothing in 10.8 million inputs. So each had under two minutes of a core.

## Earlier campaigns

Here are the other campaigns. [The journal](faults-found.md) has each violation and its cause.

| commit | engines | faults | violations |
| --- | --- | --- | --- |
| `69e54a7` | seeds 1 to 3, 5, 6 and 8 above, for up to 900 s | 1,001 | none, in 1.05 million answers recomputed |
| `69e54a7` | seed 4, `shards` | 168 | a rebuild forgot the last minute of history |
| `66c6343` | `shards`, with that mended: seeds 4, 250 and 260, for up to 420 s | 298 | none |
| `69e54a7` | seed 9, with a bucket | 20 | `cluster up` hung |
| `bcc39fd` | the same, with that mended | 75 | none, in 163,000 answers recomputed |
| `5c8a307` | three virtual machines | 39 | none, in 287,000 answers recomputed |
| `7442375` | every shape, and a bucket, for up to 780 s | 1,168 | none |
| `14757e3` | every shape, for up to 200 s, half of them aimed at `resize` | 258 | none |
| `0c1ff6a` | every shape, and a bucket, for up to 780 s; three virtual machines | 1,301; 39 | none |
| `93e6809` | every shape, seeds 31 to 38, for up to 180 s; only the workers' priority has changed since `0c1ff6a` | 388 | the lost history, in seed 33 on `serve` |
| `a21b38a` | seeds 1 to 6 as above, and 14 and 33 on `serve`, for 600 s; seeds 9 and 10 for 420 s | 1,335 | none |
| `a21b38a` | four runs of 400 s, with crashes and lost checkpoints amid exploding views or a high `--rate` | 388 | none |
| `4421131` | `lagging-view` on `serve` | 2 | a slow view held back all input |
| `cd3f3b0` | eight runs of the campaign, for up to 600 s; three virtual machines | 711; 17 | none |
| `9f1ebf0` | twelve runs of four shapes, for 660 s | 1,491 | a sink stopped, behind the broker's hanging transaction |
| `9f1ebf0` | 60,000 schedules of the simulation | 2.9 million | one batch got 503 with only one store down |
