# Can the log's simulation fail?

**Problem.** The sequencer's and the writer's cores are pure, but some of the most dangerous code is not in them: recovery,
folding and deletion. A simulation of the cores alone would never run it.

**Choice.** Run all of it, shells included, on one thread with Tokio's clock paused, and fake only the two stores and the
link. Three sequencers, two gateways and two cells are struck for four minutes, and then everything that they were told is
held against a copy of the log from which nothing was deleted. A seed takes about a second of one core.

**Planted bugs.** It passed on its first run, which proves little, so we broke the code in nine ways. Each row is 32 seeds,
and a run stops after eight failures.

| bug | seeds that failed | first symptom |
| --- | --- | --- |
| receipts are forgotten at a restart | the first 8 | a sequence applied twice |
| no check for duplicates within a tick | the first 8 | a sequence applied twice |
| a writer retries on a timeout, without proof | the first 8 | a scan applied twice |
| `head` skips its quorum read | the first 8 | the head is behind an acknowledged time |
| a multiset's deletes never reach earlier files | 8 of the first 9 | a wrong base |
| a refusal doesn't fence earlier copies | 5 | rows applied after "nothing was" |
| segments are deleted 6 s too soon | 2 | a missing segment |
| the sweep takes unpublished generations | **none**, then 8 of the first 18 | a missing manifest |
| a fold is published over its rival | **none**, then 7 | a sequencer or a reader stops |

**Wrong guesses.** We expected faults at random times to find the last two. They need a stall within a few milliseconds
of a fold's end, so the network now lies in wait there. And a write used to vanish with its caller, which real ones don't.

The new faults broke exact replay. Tokio's `watch` wakes several waiters in a random order, and two clients could now be
waiting for the head at once. One task now waits on behalf of all, which is also less work.

## Proof that both tests can fail

The simulation has since grown to run the stores, the witnesses, repair and placement too. The planted bugs are now patches in
[`testing/mutants`](../testing/mutants), each with the commands that must catch it, and `cargo xtask mutants` runs them. These are the five that matter most.

| kind | patch | the simulation | the fault suite |
| --- | --- | --- | --- |
| acknowledge before the sync | `blob-is-not-synced`, `store-confirms-before-writing` | catches both | catches both, the second only since it learned to stall syncs |
| forget receipts | `receipts-are-forgotten` | catches it | catches it |
| declare complete early | `time-is-complete-on-one-witness` | catches it | not tried |
| | `views-are-complete-early` | runs no views; a unit test catches it | catches it |
| delete a segment too soon | `uncompacted-segment-is-deleted` | catches it | catches it in 150 s; in 60 s nothing is deleted |
| | `segment-is-deleted-too-soon`, by 6 s | catches it, at seed 365 | **misses it** |
| trust an old disk | `store-trusts-its-disk`, `store-is-not-repaired` | catches both | catches both |
| | `witness-trusts-its-disk` | catches it, at seed 1172 | not tried |
| | `etcd-is-trusted` | catches it | **misses it** |

## What it found once it ran the whole cluster

Each was rare enough to pass the 2,000 schedules of CI. Seeds are those of commit a78f516, and for the first, of f6318dc.

| seed | what happened | cause | now |
| --- | --- | --- | --- |
| 1937 | one stalled worker left no cell | a member lost power and was back in 0.6 s. Its leader took 3 s to notice, and meanwhile the squad said that it was whole | a cell counts only if its members say that they are in it |
| 5219, 15440 | **a confirmed segment was lost** | one store synced it, lost its disk and caught up, all before a slow second store had it. The third was full. The writer counted two copies, and there was one | after the second answer, the writer asks both whether they still have it |
| 8881 | **two ticks stood at one index** | etcd forgot and chose twice, leaving one witness with the loser. Before its next audit another witness lost its disk, and copied that loser | a witness has caught up only once it has audited, and etcd only once the witnesses have |

For the second we weighed a lease: no store counts as caught up for 250 ms, and only slower writes ask again. That spares most writes a
round trip, but rests on clocks, and leaves the asking seldom tested. A round trip is small beside two syncs.

**Since then.** On d7f304d, `cargo run --release -p deltaflow-simulation -- 0..100000` passes every seed. We ran it in blocks of 2,000 on five
8-core machines, at about 90 s a block.
