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
