# When a view is suspended

## The problem

[A fault campaign](fault-campaigns.md) found healthy views suspended in two ways. Under `overload` with a small budget, the view `waves` fell behind and was stopped for gaining
no ground in 90 s. Under `full-disk`, a view of 4 MiB was stopped for a disk that something else had filled. Both rules were older than backpressure and spilling.

## Why the view was slow

`waves` counts distinct values by two small integers. Such a key had about 2^24 possible ranks, and a worker held millions of keys, so many new keys had the rank of an old one. No filter
can rule those out, and each cost a page read from disk.

| option | why or why not |
| --- | --- |
| Use the 36 bits of hash that text has | The hash would move a key past 2^26 serial numbers, which gives up [keys in order](keys-in-order.md) for every key of several columns. |
| Order the words, the first being most significant | It is exact, and ideal for this view. But the planner would have to know which column is the serial one. |
| **Widen the hash and the step between serial numbers alike, by eight bits** | Chosen. The order is as it was, and the index takes one more byte for each such key. |

These are single runs of `overload` with seed 15608, each alone on a virtual machine of 8 cores. The flood's size follows a measured capacity, so it varies between runs.

| budget | before: seconds, most read by a worker | after |
| --- | --- | --- |
| 256 MiB | 45 s and at least 1.3 GiB; 68 s and 5.1 GiB | 41 s and 0.6 GiB |
| 16 MiB | suspended | 29 s and 2.6 GiB |

So the guess was right about the reads, but they were not all. A quarter of the time that remains goes on probing the filters of some fifty runs, and about a third is in the kernel, mostly
for the memory that a process near its limit [gives back at once](keeping-the-budget.md).

## The rule for late views

| option | why or why not |
| --- | --- |
| Let input wait for the slowest view again | One careless view would slow every writer, [as it once did](which-views-input-waits-for.md). |
| Allow a longer time | Some wide change is always longer. Time is not what a late view takes from the others. |
| **Stop a view when the space that its lag takes runs out** | Chosen. That space is its waiting input, and the log that it keeps from being trimmed. |

A worker knows its own disk but not the stores', so the log has a fixed limit as well. State that cannot leave memory now stops its view at the budget, where it used to be
allowed half as much again. No view is blamed for less than 256 MiB, since a node that lacks so little has some other problem.

A change that took one view 234 s now ends with the right answer, where the old rule suspended it. The price is that checkpoints wait for a late view, so a restart may replay
up to that limit of log for every view, and not 100 s of it. [Partial checkpoints](bugs/bug-memory-15-slow-view-delays-every-restart.md) have since spared the other views that.

**A sibling.** With that rule gone, `full-disk` failed again: under 4 MiB one wide row overdrew a worker's pool of queues. A pool may now keep 16 MiB while the disk refuses writes.

**One rule stays that is about work and not space.** A view that has stood still for 45 s and has made a thousand times its tables' rows is still stopped. A join of 64 billion rows
under a `count(DISTINCT ...)` takes no space, and would hold back checkpoints for hours. The fault `exploding-view` demands its suspension, and an ad-hoc query has no other end.

## A node that keeps dying

| option | why or why not |
| --- | --- |
| A signal handler that notes the running operator | It cannot see a kill for memory, needs unsafe code, and after a stack overflow runs on a very small stack. |
| A file mapped into memory | It is free, but needs unsafe code too. |
| **Write each step down with a system call, but only in the replay that follows a death in replay** | Chosen. An ordinary run or recovery writes twice for each worker. |

A death counts against an operator only at one commit time, which is what a replay repeats and chance does not. Three kills from outside during one long step look the same, and cost a `RESUME`.
Deaths in a merge thread, the collector or the planner are not traced to a view.
