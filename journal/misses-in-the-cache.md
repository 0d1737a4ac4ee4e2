# Misses in the cache

**Problem.** The short job took 4.0 cores against a goal of 2.85, and nobody had profiled the independent workloads since the key group. Where does the CPU go now, and what can small changes gain?

All figures are from a virtual machine with 32 cores that others kept at a load of 60 to 430, with the `quick` profile, frame pointers and twelve workers. The machine counts no instructions.
Each ratio is the server's CPU time after over before, with both builds running at once. Equal builds were not paired, so **a difference of 2 or 3% in one pair means little**. No latency from these runs is worth quoting.

## The profiles

They are flat. Apart from one iterator that many loops are inlined into, no function has over 5.5%.

| % of the samples | the short job | `depot_dashboards` | `text_keyed_network` | `unlike_views` |
| --- | --- | --- | --- | --- |
| thousand rows a second | 400 | 100 | 150 | 30 |
| workers; merge threads | 62; 15 | 82; 4 | 70; 14 | 86; 1 |
| the runtime; compaction; checkpoints and the feed's upkeep; the collector | 8; 7; 4; 2 | 8; 2; 2; 2 | 7; 5; 4; 1 | 7; 1; 4; 1 |
| receiving from an exchange | 1.4 | 4.9 | 3.6 | 12.9 |
| the allocator's fast path | 2.2 | 4.4 | 3.3 | 5.2 |
| the run queue | 0.8 | 2.7 | 1.3 | 5.0 |
| finding a key's page in each run | 0.3 | 1.1 | 1.4 | 2.8 |

The last four rows compute almost nothing, so we took them to be waits for memory. In the short job the feed's packing is under 0.5%, filters' copies are under 1%, and all hashing is 2.2%, or 2.9% with text keys.
The kernel, with all wake-ups and page faults, has 5%. So the changes that had been planned for those could gain little, and were not made.

## What was changed

| change | its share of `unlike_views` before, at 30,000 rows a second | after, at 20,000 |
| --- | --- | --- |
| A receiver prefetches all its senders' columns, one link at a time, and is told their size. | 12.9 | 9.0 |
| Frontiers lie in one array, and a stream remembers its place in it. | 5.2 | 3.6 |
| A search prefetches the way into all its runs. | 5.0 | 3.5 |
| The allocator prefetches its next free block. | 5.2 | 3.9 |
| An overdue merge is looked for only after a write. | 1.2 | 0.6 |
| The next task and the next reader are prefetched. | | That takes 1.9, and what it saves is spread too thinly to see. |

These were measured together, since a build took ten minutes. The shares are the only evidence for each by itself, and a miss that is hidden in one place may show in another.

**Huge pages.** Only 55 to 60% of the short job's memory was in huge pages, although mimalloc is set to give back whole ones only. `strace` showed why. When part of a freed huge page has been used again by the time of a purge,
the allocator gives back the rest in pieces of 64 KiB, which splits the page. That happens to just the memory that is reused most.

| option | huge pages | CPU | |
| --- | --- | --- | --- |
| Never give memory back (`MIMALLOC_PURGE_DELAY=-1`) | 95% | 0.95 | It is only a bound, since the budget relies on giving back. The resident size was the same. |
| Purge every few minutes | | | It was not built. A split page stays split, so this would only put the loss off. |
| Purge when much is free | | | The allocator does not say how much is. |
| Keep freed memory while the process is busy and has room, and its state has not shrunk by a quarter | 85%, 57% | 0.95, 0.96, with the prefetching | In a traced run, the state shrank after the opening load, and that one purge split 420 MB of pages for good. |
| **The same, however the state shrinks** | | | Chosen. It was not measured, and should do as the first row does. The figures below are of the row above. |

Memory is given back once the state has not changed for ten seconds, and whenever the process takes over half of its budget, or over a quarter of it besides its state.
The cost is that a busy process may stay near its peak size, within those limits. A process that has filled its budget gains nothing.

| CPU after over before | prefetching alone | with the huge pages too |
| --- | --- | --- |
| the short job | 0.99 | 0.95, 0.96 |
| `depot_dashboards` at 100,000 rows a second | 0.92 | 0.95 |
| `text_keyed_network` at 100,000 | | 0.94 |
| `unlike_views` at 20,000 | 0.92 | 0.90 |

## What failed, or was left

- **Fewer merges.** Postponing four times as many changes of an unread index, and merging only for one dead row in each, took the rows merged for a scan from 4.1 to 3.2. The merge threads saved 0.10 cores,
  the whole server only 0.03, and it took 6% more memory. The constants stay.
- **A light subplan on one worker** was not built. It would attack the cost that does not depend on the rows. By one run of `depot_dashboards` at each of two rates, that is a third of its CPU at 100,000 rows a second, and so would be a ninth at 400,000.
- **An idle cluster** took 0.54 cores on this machine, of which etcd had 0.23. In our nodes no function has over 11%, and the largest are the calls that send and wait. So it still needs [an empty tick that does without etcd](the-tick-follows-the-load.md#an-idle-cluster).
- **A loop of single inserts** waits for four syncs in turn: the segment, its folder, the tick and the count of ticks. Each is there for a promise, and none was removed.
- **An unordered `LIMIT`** still reads its table, since the manual of 0.4.0 promises the least rows.

So the goals of half the CPU for the short job, and of 0.6 for the independent workloads, are not reached by small changes. What is left is spread over sorting, packing and merging runs, which have a fifth of the short job, and the key tables.
