# What the fault suite found

Each breach that [the fault suite](../docs/internals/faults.md) has caught, and its cause once known. `B` is the `deltaflow` program.
A seed repeats the faults but not their timing.

## A new view that explodes is not suspended

**Seen.** 4,000 rows share a key, and then a view is created that joins them with themselves twice over. Two minutes later reads
of it still neither answer nor say that it is suspended, nothing has been logged, and it is still using its workers. The other
views go on, and no answer is wrong. When the view comes first and the rows second, it is suspended after 90 s.

| command | the view | restarted meanwhile |
| --- | --- | --- |
| `faults run --bin B --shape wide-cluster --seed 81 --faults exploding-view` | `count(DISTINCT a.n * b.n + c.n)` | no |
| `faults run --bin B --shape serve --seed 91 --faults exploding-view,overload` | the same | yes |
| `faults run --bin B --shape serve --seed 30 --isolate`, before there was a memory budget | `a.n, b.n, c.n` | yes |

**Cause.** The time budget judged only views that had begun, since a new one over large tables may rightly take hours. These
made a single row, or none yet, so they tripped no budget of memory either. A restart led to the same place by another road: a
straggler is left out of checkpoints, so it came back as a view that had not begun, and its 90 s never ran out.

**Fix.** A view that stands still, new or not, has a budget of work for each row that its tables hold
(`crates/cluster/src/replica/stall.rs`), counted over all the processes of its cell. The last row has passed since views that change by too much at one time are suspended.

## A store says that it has caught up while its files are damaged, and acknowledged rows are lost

**Seen.** `faults run --bin B --seed 150 --seconds 300 --faults flip-bits,truncate,kill-all,kill-role,kill-all-lose-disk`. By chance
one Parquet file was damaged on each of the three stores within four seconds, each time while that store was stopped, and each time
after `cluster up` had returned for the one before. None noticed for 18 s, and by then no good copy was left. Once a cell needed the
file, its workers exited at every start. No answer was wrong. `--faults damage-each-in-turn` was added to do this on purpose.

**Cause.** A store took its inventory from the names of its files. It now reads them all first ([the details](cluster-faults.md)).
Since then seed 150 has passed, and so have 66 rounds of `damage-each-in-turn` and 19 of `rot`.

## With a bucket, a node whose clock is wrong can't start

**Seen.** `faults run --bin B --drives --bucket s3://faults --seed 211 --seconds 280`. A worker whose clock was two hours behind was
restarted, and exited each time with the bucket's 403 `RequestTimeTooSkewed`. The others went on, and no answer was wrong. But
`docs/operations/cluster.md` said that one wrong clock costs nothing.

**Cause.** Every request to S3 is signed with the time, and is refused if that is over 15 minutes out. We state it as a limit. For
a while the suite then skipped the restart, which was a weaker test than before. It is back: the node must say why it can't start, the
cluster must carry on, and the node must rejoin once its clock is right.

## `cluster resize` panics in a debug build

**Seen.** The first short run that dealt `resize`. Two groups of its options had one name, which only a debug build checks.

## A sync could succeed after its sibling had failed

**Seen.** Not as a breach, but in the log of the false stall below: after one thread's sync had failed, another was still syncing while
the first printed its backtrace.

**Cause.** Linux reports a failed write-back once, so the second sync of the same folder could succeed, and its batch be acknowledged.
Syncs of folders now take turns, under a lock that a failure never releases.

## With several squads, a rebuild forgets the last minute

**Seen.** `faults run --bin B --isolate --drives --shape squads --seed 250 --seconds 290`, after `empty-all-workers`. A squad had no
checkpoint left, so every cell built its views again, and their history began there. Reads and resumptions of two seconds earlier
got 410, 305 times, where promise 3 says a minute. Two one-off queries got 400 `cancelled`, where resending would have helped. No
answer was wrong.

**Cause.** The rebuild began from the tables as they then were. It now begins from the log's oldest fold, as a lone squad's does
(66c6343). No disk had to be lost: in seed 260 it was enough to kill the workers before a squad's first checkpoint.

## With a bucket, `cluster up` hung in silence

**Seen.** `faults run --bin B --drives --bucket s3://faults --seed 9 --seconds 600`, once in three runs. After `long-absence`, in which
a standby sequencer was paused for 108 s, `up` neither returned nor said what it was waiting for. The cluster served throughout.

**Cause.** Inferred from the logs: a standby that was behind fetched one tick's headers at a time, so with a bucket slower than a tick it
never caught up, and `up` waited on its health check without a word. A test with reads of 100 ms showed just that.
It now fetches for sixteen ticks at once, and its check gives up after 5 s and says why (f60c5a3). The seed then passed, run once, on bcc39fd.

## A crash just after a rebuild costs one view its history

**Seen.** `faults run --bin B --drives --shape serve --seed 33 --seconds 180`, on 93e6809 and a saturated machine. The checkpoints were
deleted, and the server took 13 s to build its views again from a fold 85 s old. The moment it was ready, its power was cut. When it
came back, the history of `waves`, the heaviest view, began 2 s before the cut. Eight reads and resumptions of times under 55 s old got
410, where promise 3 says a minute. The other views kept theirs, and no answer was wrong.

**Cause.** Read from the code, which fits the record. A lone cell waited only 5 s for a view to reach a checkpoint, and not at all for one
that had not begun. It then saved the checkpoint without that view's history, and a restart began the view afresh at the checkpoint's
time. We had thought of that as costing time alone. It is open to twins too, though a gateway that stays up has its own history.

**First fix** (a21b38a). The cell waited for every view for up to 70 s, on the argument that by then the minute that is owed lies after
the checkpoint. That is true by the clock, but not for a view that is itself over 70 s behind, and no test failed without it.

**Fix.** A checkpoint holds every view or is not saved, in a lone cell as in one of several, so there is one rule where there were two.
A view that explodes or loses ground is suspended, which ends the wait. But a new view that is merely slow has no budget of time, and for
as long as it catches up the log grows, as do a large cluster's letters and the replay after a crash. The workers are asked only once every view has drawn level, so that they don't hold old runs meanwhile.

Writing the test found a second fault, by reading. Histories were taken after the slowest view had arrived, and if that took over a minute
the others no longer reached back to the checkpoint. A cell of a large cluster saved it without them, and after a restart those views
would never have begun. Now each is taken as it arrives. `crates/cluster/src/replica/checkpoints_tests.rs` has a view lag for an hour.

## A view that is dear to compute holds back everything

**Seen.** `faults run --bin B --shape serve --seed 1 --seconds 1 --faults lagging-view`, on 4421131. The fault was written to check the
history of a slow view, by giving it a few million pairs that each cost an `md5` of 20 kB. Instead every batch got 429 for 77 s, the
other views completed only every 2 to 7 s, and in another run a restart took 83 s to be ready. No answer was wrong, but promise 6 says
that a slow view holds back only those who name it.

**Cause.** A worker's turn at a view was bounded by rows, and took for granted that a row is cheap. Every exploding view that we had tried
made many cheap rows.

**Fix.** Maps now time their pieces. The fault has since failed whatever waits for half as long as the view does.

## A store that was back still counted as down

**Seen.** Schedule 32637 of the simulation, on 9f1ebf0, about one in 55,000: a batch got 503 with only one node down. No answer was wrong.

**Cause.** One store had lost its power and come back, but a gateway's link to its former life had yet to be found dead. A second store went
down, and a segment failed on that old link 2 ms before the new one was up. It was never sent again.

**Fix.** A write that finds a store unavailable tries it once more, 100 ms later. That changes the schedule of the seed, so its passing proves
nothing. A test of the stores, in which one fails once while another is down, fails without the fix.

## A killed broker leaves a transaction hanging

**Seen.** `faults run --bin B --drives --kafka JARS`, with `--shape serve --seed 443 --seconds 660` on 9f1ebf0, and with `--isolate --seed 1
--seconds 720` on 79182f6. After `kill-broker` one sink delivered nothing more, and said that another producer had a transaction open on
its topic. Nothing that it had delivered was wrong.

**Cause.** Kafka's, by its own files, and the same both times. Its log of transactions has the commit as prepared just before the kill, and as
complete just after the restart. Yet none of the three partitions has the marker that closes it, so every consumer of committed records
stops there. The sink fenced its predecessors hundreds of times, to no effect, since the coordinator knew of nothing that was open.

**Choice.** The sink stays as it is. Its next commit would close the old transaction too, but it can't know that the old one wasn't aborted.
**So this is not mended.** The suite now fences the topic itself once a transaction has been open for a minute after the load: if that
closes it the sink is to blame, and if not the broker. For a while (ddb225f) it let the second case pass, and the one who checked that change
refused it as a weaker test. Both are breaches. That diagnosis has yet to meet a real hang, which 431 kills in 22 runs did not bring back.

**Mended later.** The reasoning above was too narrow: the sink need not know how the old transaction was meant to end. We weighed three ways.

| option | what is wrong with it |
| --- | --- |
| Commit it, if another partition shows it committed | It misses a worse case. If the sink's *next* transaction is aborted, that marker aborts the hanging one too, and some partitions lack changes with nothing left open to show it. |
| Abort it, and send a `reset` | It is right, but consumers lose the history, and a large view is sent again whole. |
| Abort it, and resume each partition from its own last mark | Chosen. It also covers the worse case, which lost changes unnoticed, because the sink read the first partition's mark alone. |

Since kills so seldom bring the hang about, the test makes it: it stops a real broker and cuts the last commit marker from a partition's file.

## The suite's own mistakes

**A read that outlasted its base.** Schedule 70298 of the simulation ends by reading the log's oldest fold, which it doesn't pin, and did so
over a link that was still slow. That took 14 s, the log moved on, and it was rightly told so. In just that case it now waits until the
network is well, and must then succeed.

**A read with no candidate.** An empty read by the PostgreSQL protocol, begun before any batch was acknowledged, had no time to be
compared at. The stamps of views' creations now count too.

**An empty view that "was never so".** In CI, on 30f6dec, the first read over the PostgreSQL protocol found `shares` empty. It began before any
batch was acknowledged, so that was right as of the view's creation. But such a read names no time, and the check tried only the stamps of
batches and declared times, of which the first came 51 ms later. Now the stamp of a creation is tried too, and the same record passes.

**A fair 410.** The first `lagging-view` stopped listening while it waited for other clients, and so came back with a time that the view
had rightly forgotten. Its subscriber now keeps trying throughout, and someone who didn't write that change checked it.

**Two planted bugs still get past it.** `stale-sequencer` was written for `etcd-is-trusted`, and the logs show that etcd does forget
what it is meant to. But the bug needs the stale sequencer to find its own tick in etcd, at a place that the witnesses have filled
otherwise, and then to fold it. Neither cutting it off from the witnesses (10 rounds) nor slowing etcd's answers (9) led to a wrong answer.
With `segment-is-deleted-too-soon`, 37 rebuilds were right and kept their minute. We guess that the 10 s which the log keeps beyond that minute
hide the 6 s that the bug takes. The simulation catches both.

**A stall that was a slow exit.** `--shape serve --drives --seed 203 --memory 256MiB` waited two minutes for an acknowledgement after
`failed-sync`. The server had panicked at once, as it should, but at a load average of 150 its backtrace took 1.7 s to print. The
suite allowed 500 ms, found it alive, and so never restarted it. Now a node that has panicked is waited for, and must exit.

**Kills stood in for power cuts.** A killed process keeps what it hasn't synced, so a missing sync could show only in
`stalled-syncs`. With `--drives` each node has ext4 on a loop device, which is shut down without a flush. `lying-disks` turns the
engine's syncs off, and a single cut then gave 346 violations. With syncs on, none has.

**One sync hid another.** `stalled-syncs` missed the planted bug `store-confirms-before-writing`, since the tick's sync hung too, and
held back the answer. The syncs of ticks, of rows and of folders now hang one kind at a time.

**No batch was ever a backlog.** Bulk came in fresh batches of 5,000, so the rules that admit late rows had never met a fault.

**A lost commit would have passed.** Transactions were checked only for being whole, and one that vanishes from both its tables is
whole. A second reading of the promises found this, and three more gaps: nothing went by the PostgreSQL protocol, status 500 passed
for 503, and no shape had a squad that only merges, as every cluster of over 16 squads does.

## Failures on a busy machine

**An isolated node had no address.** `move-etcd` was killed after 525 ms, between creating a namespace and giving it an address, and later commands took the namespace's
existence to mean that it was ready. Our first guess, a collision between two clusters, was wrong. A link's alias is now set last and marks it as finished, and changes of the
network take a lock that an orphaned `ip` keeps.

**Workers were started twice.** `upgrade` was killed between starting them and writing `cluster.json`. A launched node now waits for the listing, and exits if it is not there.
Having the launcher release each node through a pipe would not do, since a command that is killed just after writing the listing would then take listed nodes with it.

**A subscription was refused although the worker was only slow.** Readiness was sampled every 5 s, so one bad moment failed a read. It now takes 5 s on end. With six copies of
`a_hundred_slow_subscribers_share_a_large_opening_and_a_large_update` on one core, all six failed before and none after. A worker that stays behind for longer still fails it.

**A test races with backpressure.** `a_shard_that_loses_every_checkpoint_has_all_replicas_start_again_and_a_subscription_only_pauses` kills a whole shard, and waits for a write
before it revives the shard. Input is refused by design once a shard has been down for a few seconds, so after a stall the test waits for ever. With 40 copies on one core 3 timed
out there, and a pause of 4 s before the write reproduced it. The test has not been changed.
