# Every fault campaign, with its commit

This entry records each campaign of [the fault suite](../docs/internals/faults.md). It uses [the words of its time](words.md).

## A second checker, on `81a0149` and `7bb03ff`

This check was made by someone who wrote none of the code, with a checker of their own instead of the fault suite. **It found seven bugs, of which three gave a wrong answer or wrong rows, one
ended a process, and one let a revoked role read on.** All are mended, each with a test. None needed a failing node: each came from a definition that met another operation.

The fault suite strikes nodes under a schema that hardly changes. So this checker altered the schema every few seconds, while three threads killed, paused, wiped and rolled back nodes without waiting for each other.
A fourth stopped all nodes, all workers or both sequencers for up to 35 s, and a fifth changed the cluster's shape. Only one disk of the log was emptied at a time.

| promise | how it was checked |
| --- | --- |
| Views, lookups, stale reads and subscriptions to queries are exact at their times, which never go back. | DuckDB ran each query over the acknowledged batches. |
| So are sliced backfills, self-expiring state and expiry after an outage. | Fourteen kinds of view were created on tables of over 100,000 rows, with retentions of 26 to 60 s. |
| Alterations take effect at their stamps, and break no seal. | The limits, `TRUNCATE`, `RENAME`, `PURGE`, `ADD COLUMN`, indexes and replacements were part of the model. |
| An archive has each window exactly once. | Two archives were paused for up to 95 s, and compared with all rows ever accepted. |
| A PostgreSQL source and sink are always at one commit. | An invariant across three tables was checked at every time, and the sink's tables at their `complete`, while PostgreSQL crashed. |
| A session sees its writes, and loses no update. | Two sessions with a `max_staleness` raised one counter. |
| Roles keep their limits. | Ten requests at a time raced `VIEW LIMIT` and `LIVE QUERY LIMIT` over both gateways, in 44 rounds amid 82 faults. Neither was passed. |

Fourteen runs of 200 to 300 s, on 14 to 19 nodes with budgets of 8 to 192 MiB, dealt 615 faults. They began with two or three shards, and ran `reshard` 36 times, `upgrade` 15 times,
`replace-store` 27 times and `move-etcd` 7 times. A sample of 71,000 answers was recomputed, which favoured those just after a gap or an alteration. The last three runs had every mend but the archive's, and one of them found that bug.
The machine was overloaded throughout, so nothing was timed. An upgrade went to a copy of the same program.

| bug | cause |
| --- | --- |
| **An archive lost 29 of a window's 508 rows.** | See below. |
| A lookup just after a shorter `retention` returned expired rows, in 10 tries of 25. | Workers complete the tick of an alteration before they get its plans, and publish the old index for that time. |
| A lookup just after `ADD COLUMN` ended the gateway. | The cause is the same: the old index's rows were too narrow. |
| A transaction committed values into the wrong columns, after another session had swapped its table for one with the columns in another order. | The table was found again by its name and types alone. |
| A subscription outlived the `REVOKE` on its renamed view, if a new view of the old name was granted. | Rights were checked under the old name. |
| A renamed view's subscription ended as "dropped" when the view was built again. | Its successor was sought under the old name. |
| While two pools ran, `TRUNCATE` or a replacement ended subscriptions as "dropped". | Each pool retired the view, and the second discarded its history. |

**The archive's loss** takes four steps. Pause the sink until windows expire, alter the table's `retention` twice, add a column to the table, and resume the sink. The view still reads the narrower version of the table.
`Planner::alone_over` adapted only the current version, so the narrower one kept its former limits, and dropped the rows that had expired under them. The short totals were then stored for good.

After the last mend, three more runs of 200 s on `051a66c` found no violation. Between them they had outages, crashes of PostgreSQL and every change of shape.

These were seen and left.

- Small budgets are not kept. With 128 MiB, workers reached 153 MiB of anonymous memory, where promise 7 allows 141.
- A batch was accepted 491 ms after its token had been dropped, which [the manual allows](../docs/operations/security.md#roles-and-tokens) of a gateway that has yet to read the log.
- One read just after a `PURGE` was refused as unavailable, with no node down.
- One backfill had not ended when its run did, some 40 s later. The later runs waited, and all their backfills ended.
- The manual did not say what `as_of` gives between two ticks, or that `TRUNCATE` removes the batches of its own stamp. It now does.

### Changes to existing tests since `d61aa84`

| change | is it as strict? |
| --- | --- |
| The simulation took its seal from `Table::sealed`. | It was not, since a wrong seal would have excused itself. It now computes its own, and compares the two. |
| The test of a dropped view's slices sent no rows while a shard was away. | It was not. It now sends them again, unless the log is already holding input back. |
| The assertions on runaway views are gone. | They went with that rule. The new rule has a unit test of its thresholds, but **no test has a replica suspend a view for lag, or spare it while the tables lag too**. |
| `suspension()` has a deadline, and `churn` resends under a producer's sequence. | Yes. `churn` now also resends after `unavailable`, which the contract allows. |
| The test of fragments has a smaller message. | Yes. It still has three fragments. |
| A pool may be overdrawn by 16 MiB. | Yes, for the new rule, which is tested on both sides of its limit. The limit with a working disk is still asserted. |
| The fault suite claims a subscription to a query only at the times that it names. | Yes. Views are claimed as before, and the other changes are additions. |

## The campaign from `3695c93` to `dd63c4b`

This check was made by someone who wrote none of the code. **No answer was wrong, nothing that had been acknowledged was lost, and no node exited by itself.** But
**three kinds of run failed, and none of them is mended**. In each, a view was suspended or late.

Code was still landing, so the campaign used four builds: `3695c93` (seeds 151xx and 152xx), `316440a` (153xx and 154xx), `d7b2f4c` (155xx) and `dd63c4b` (156xx).
On the first three, 38 runs of the suite dealt 1,136 faults and recomputed over 3.6 million answers. They lasted up to 400 s, one to four at a time on virtual machines of 8 cores. Every seed was new.

| seed | engine | faults | violations |
| --- | --- | --- | --- |
| 15101, 15301, 15102, 15505, 15106, 15302 | `cluster`: twice plain, twice `--secure`, with Kafka, and with both | 70, 77, 59, 55, 72, 75 | none |
| 15103, 15303, 15503 | `shards`: plain, and twice with `--isolate --drives` | 55, 47, 35 | none |
| 15108 | `root-shards` with `--isolate --drives`, secured and with Kafka | 75 | none |
| 15510 | `serve --drives` with Kafka | 41 | none |
| 15311 | `--isolate --drives` with 128MiB | 65 | none |
| 15114, 15504, 15131, 15310 | 1 to 16MiB, with damaged state and crashes but no `overload`: twice `cluster`, `shards` and `wide-cluster` | 40, 98, 55, 96 | none |
| 15109, 15304, 15501 | `lagging-view` on `shards` | 2 each | none |
| 15113, 15305, 15511, 15306 | `lagging-view`: three times on `cluster`, and on `serve` | 2 each | none |
| 15134, 15133 | `slow-worker`; `full-worker` | 2, 2 | none |
| 15104, 15105, 15107 | every fault with 4, 16 and 8MiB: `serve`, `cluster` and `shards` | 38, 1, 4 | **`overload` suspended a view** |
| 15121, 15125, 15309, 15124, 15502 | only `overload`: three times with 16MiB, with 64MiB and with 256MiB | 1 each | **the same** |
| 15115 | only `overload`, on `shards` with 8MiB | 2 | none |
| 15132 | `serve` with 4MiB | 11 | **`full-disk` suspended a view** |
| 15110 | `expensive-views` | 22 | none |
| 15307, 15507 | `expensive-views`: on `shards`, and on `cluster` | 9, 11 | **a bystander waited too long** |
| 15602, 15603, 15604, 15610 | the last build, for 100 s: `--secure`, `shards` with `--isolate --drives`, 2MiB with damaged state, and `serve --drives` | 17, 40, 44, 34 | none |
| 15605, 15606 | the last build: `lagging-view` on `shards`; `expensive-views` | 2, 8 | none |
| 15607, 15609 | the last build: only `overload`, which took 63 s with 512MiB and 15 s with 1GiB | 2, 2 | none |
| 15608 | the last build: only `overload`, with 256MiB | 1 | **it suspended a view** |

The referee passed seeds 15111 and 15508 on `marrow.py`, and 15112 and 15308 on `marrow_replanned.py`, at 50,000 rows a second with its six kinds of fault.
The simulation, the planted bugs, a bucket and `many-shards` were not run, and no fault was dealt to a whole machine.

### What failed

**Overload suspends a view whose state has spilled, and this is new.** The contract says that overload alone suspends nothing. The view is `waves`, which counts distinct
values by two integers. It falls behind while its table keeps up, input does not wait for one slow view, and after 90 s it is suspended for gaining no ground. This happened in
nine of the eleven runs that dealt `overload` with 256MiB or less, and in none with more. With 16MiB, a build from before `9aabc99` got through the fault in 46 and 47 s, and `9aabc99` had taken 83 s in the last campaign.

In one failing run a worker read 19.8 GB in 1.7 million calls within 80 s, and wrote 0.7 GB. Half of its CPU time was in system calls, mostly `fadvise` and `pread`. We guess, but have not shown, that most
of those reads are for keys that are absent. A key of two small integers has only about 2^24 possible ranks, so among millions of keys a new one often has an old one's rank, and no filter can rule it out.

**`expensive-views` delays its bystander for more than the second that it allows.** That happened four times in the 39 rounds of twenty views on the first three builds, for 1.2 to 2.7 s. The contract lists such delays as a known gap.
The largest process took 1,117 MiB of its 1,024, which is within the tenth.

**A full disk suspends the largest view of a single server that has spilled.** The contract allows this, and the suite does not. One of the two must change.

### A second checker

A script that is not in the repository aimed at what had been rewritten. It followed every view with a subscriber that resumed at either gateway, compared reads and
resumptions from up to 48 s ago with that subscriber's sums, and recomputed those sums in DuckDB. It killed, paused and emptied workers, and killed gateways, sequencers and everything at once.

| aim | runs | faults | answers recomputed | violations |
| --- | --- | --- | --- | --- |
| Dimensions joined last, shared windows whose longest is dropped, shared bounds, percentiles and band joins, on one and two shards | 6 | 175 | over 18,000 | none |
| A view that is planned again and switched amid those faults (four of those runs were set up for it) | | | | none |
| A view of a million rows under 128MiB on two shards. A third of it changes, or a table is sent between shards, within 1.2 s before each fault | 2 | 15 | 257 | none |
| `serve`, killed during a long backfill and just after it | 1 | 3 | 183 | none |

With one replica away for 125 s and its peer then killed, the view answered rightly 3.1 s after the first came back, from its old checkpoint. No shard was rebuilt.

The script had two mistakes of its own, and the runs that they spoiled are not counted. It buffered small subscriptions for too long, and it compared windows at times that no view had declared.
One virtual machine was lost with two of its runs, for a reason that we do not know. When they were repeated with their memory watched, no process took more than 274 MiB.

A bad join order that three views shared, over a table with a primary key, was never planned again. With one view and no key it was. We did not find out which difference matters.

### The tests that were changed

| change | is it as strict as before? |
| --- | --- |
| The oracle's new shapes and made-up statistics | Yes. A third of the seeds still plan without statistics, and every comparison remains. |
| The oracle's budgets | Yes, though a third of the replicas now have ample memory, where two thirds had. The first run of each script is unchanged. |
| The oracle's filter over a sorted subquery is wrapped in `coalesce` | **Not quite.** It keeps PostgreSQL from reordering the rows, but the engine no longer meets a bare condition there either. Only `EXISTS` and `IN` needed it. |
| The checkpoint tests | Yes. One bound on memory moved to a test of its own, and went from a half to a twentieth. |
| `suspension()` in the API tests retries status 503 | **Not quite.** It still demands 409 with the reason, but has no deadline, so a view that is never suspended hangs the test instead of failing it. |
| The subscriber of `lagging-view` listens until it is near the present | Yes. The lag, the limits and the checks are the same, and the view must now also come within 10 s of the present. |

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

## The short runs need the machine to themselves

`./test` runs the fault suite's 19 short tests side by side. That alone leaves 32 cores no idle time for over a minute, during which a sync of the disk takes about 80 ms in place of 2.
Twice they ran beside builds and other clusters, at load averages of over 500. Seven tests failed the first time, on f5f2a291, and three the second, on 9288fc8d. Each failure was a wait of 120 s for progress, and no answer was wrong.
We looked through the logs or the records of all ten. The clusters' etcd nodes reported syncs of up to 1.6 s or lost their quorum, and the clients' requests timed out while a few still got through. We found nothing that was stuck, and take the cause to be the overload.
The same tests then passed on an otherwise idle machine, in 166 s. Their limits, timing, workload and seeds have not been changed, so they can fail again on a machine that is as busy.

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

## The last campaign before 0.3.0, in brief

In the last campaign, **no answer was wrong, and nothing that had been acknowledged was lost**. It injected over 1,100 faults, and recomputed over 3.6 million
answers. It included Kafka, but no bucket.

Three kinds of run failed. `overload` and `full-disk` got a view suspended under a small budget, which has been mended. `expensive-views` has since run over 3,500 views. Two rounds
in a cluster delayed the bystander for 1.1 s. A recursion over strings of 750 kB took a worker past its memory, which has been mended.
