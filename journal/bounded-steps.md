# Bounding a single step of a single operator

## The problem

Once [the queues were bounded](bounded-work.md), six of the review's careless views still broke a server with `--memory 512MiB`. Each did all of
its damage inside one call. A recursion kept a whole depth in memory, a window function took a whole time at once, and one `LIKE` ran for 12 s.
Reading the other operators showed siblings that no case had reached: a top-k with a vast limit, a list aggregate over many groups, and a join or
a series that repeats one long string, which takes no memory until the next operator copies it for each row.

## The options

**Count allocations, and unwind when a view passes a limit.** One mechanism would cover every operator. But an allocator must not unwind, and it would
suspend views that only needed to be done in parts. It was rejected on paper.

**Divide what can be divided, and reserve for the rest.** This is what was built.

| operator | how its work is divided | what must be held at once |
| --- | --- | --- |
| Recursion | Each depth's rows wait in an external sort, and are settled a piece at a time. | The depths at which one row is derived |
| Window | A time's changes are sorted externally, and each group is swept once, in stretches. | The frames around one row |
| List, top-k, numbering | A batch of groups is halved until it is small. | One group |
| Expressions | Pieces are sized by time, and abandoned when they pass a limit of memory or work. | One row's values |

The external sort is an arrangement that no checkpoint has, so it needed no new file format, merging or eviction.

A reservation is held only while one piece is computed. A worker that finds no room therefore waits, and a view fails only if it needs more than the
whole reservable part, which is a sixth of the budget and at most 512 MiB. Failing at once when there is no room was rejected, since one view would then fail because of another.

## Window functions in n log n

A backfill used to come in parts, and each part recomputed its whole partition. Now the parts are sorted first. A long stretch is *cut*, and the sweep goes
on from the cut as if a row had changed there. That reuses the rule for where a change's effect begins and ends, and so needs no second algorithm for long groups.

**Wrong guess.** The first version would not cut past a row whose frame reached beyond what had been read. Deleting 400,000 rows after one survivor then
never cut at all, and ran into the reservation's limit. Such rows need no care, because going on from the cut revises exactly them.

## Slow functions

| option | why or why not |
| --- | --- |
| Make the row an error | The planner would have to treat every `LIKE` as fallible. That changes the plans of existing views, and evaluates each pattern twice. |
| Stop after some time | A regular expression cannot be interrupted, and the outcome would differ between replicas. |
| **Count work, and fail the view** | Chosen. The functions already counted their work for the planner's budget. |

The old count for a regular expression followed its compiled size, in which `\w` is thousands of states. That would have refused ordinary patterns on long
texts, so the count now follows the positions in the pattern. `translate` and most uses of `@>` became linear or nearly so.

## Wide rows

Each page kept the sort key of its last row in memory, uncounted. For rows of 100 kB that is a sixteenth of the state, and for a recursion that writes ten
rows to a run it is a tenth. A page of wide rows now keeps only the rank, and is read when a search needs more.

That was not enough: with `--memory 512MiB` the wide map still peaked at 581 MB, and the recursion over text at 589 to 710 MB. With the allocator told to give back
freed memory at once they took 493 and 504 MB, so the rest was memory that it was keeping for reuse. The eviction thread now has it give that back whenever the process
is near its budget, and the two took 547 and 516 MB.

## Steps that stay long

In a run of random expensive views with `--memory 1GiB`, steps of over 30 ms of processor time came mostly from window functions with large frames (36 steps, of up to
331 ms), merges of wide rows (up to 184 ms) and top-k with a vast limit (up to 70 ms). One such step is tolerable, but a tick needs every worker at each of a dozen exchanges,
and could meet one each time.

Resting after a long step was rejected on paper, because workers would rest at different moments. Instead a lagging operator's long steps begin only early in each half
second of *commit time*, which all workers share, so that they are all free at once for the rest of it. Such an operator loses at least three tenths of its speed.

Large groups have since been [moved to other threads](bugs/bug-found-310-one-large-group-holds-up-a-worker.md).

## Producers

Two million producers that each sent one batch took 2.8 GB. Forgetting some early would break exactly-once without a word, and keeping only hashes of their
names would only move the limit. So the sequencer refuses new producers once it remembers one for each 8 KiB of the budget. The refusal is recorded in the
tick, so sequencers with different budgets still agree. One careless client can thus keep new producers out for a week, and a quota for each token would cure that.

With `--memory 512MiB`, the same two million now take at most 335 MB: 65,535 are accepted, and the others get 413.

## What it did

The machine was shared, with about six runnable threads for each core, so the times say little. Under `--memory 512MiB`, none of the review's careless views took more than 526 MB.

The fault suite's `expensive-views` then ran for some minutes on each shape. A view counts as late if it has not answered 3 s after it was asked.

| engine | right | late | suspended | wrong | bystander's longest wait in each twenty views: least, median, most | killed at 1.1 times the budget |
| --- | --- | --- | --- | --- | --- | --- |
| `serve`, 1 GiB | 299 | 166 | 35 | 0 | 0.5, 1.3, 5.5 s | once |
| 12 nodes, 512 MiB | 78 | 49 | 13 | 0 | 0.4, 0.7, 1.3 s | once |

**So the property did not hold yet.** Both kills came amid several views of rows of about 100 kB. [Another entry](keeping-the-budget.md) has the causes.
With two shards the run failed at its first crash: answers went on, but a restarted replica does not report that it has caught
up until its messages to other shards are current or two minutes have passed, and one slow backfill holds those back.

## What was kept

The check for a view that has made a thousand times its tables' rows and still stands still is no longer needed for memory or for fairness. It stays because
a checkpoint waits for every view, so a backfill that never ends would keep the log from ever being trimmed. The check for a view that holds most of a node's
memory stays because a part of each page cannot be evicted.
