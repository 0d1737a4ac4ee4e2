# Bounding the work of a step

## The problem

Nothing limited what one tick could produce or hold. An independent review showed it in a dozen ways. A new view over a billion scans froze all
600 dashboards for 13 s and took the workers to nearly three times `--memory`. A night's expiry did the same, and so did eight of fourteen careless
queries. Each of these arrives as *one time*. Operators already emitted their output in pieces, but nothing ever stopped drawing
the pieces, so the whole of a wide time piled up in the next operator's queue. The first version watched the resident size once a second and suspended a
view when it had grown too much, which is too late for a join that writes a gigabyte a second.

## The options

**Backpressure alone.** A writer waits while a reader's queue is full. This was rejected on paper, for two reasons. An operator that 600 views
share would then run at the speed of the slowest of them. And a join cannot begin on a time until both of its inputs have completed that time, so a
plan in which one operator feeds both sides of a join deadlocks as soon as the time is wider than a queue.

**Spilling alone.** Every queue goes to disk when it is long. This bounds memory, but a backfill would copy the whole table to disk as fast as it can be
read, and a join that explodes would fill the disk in a minute.

**Both, which is what was built.** A writer waits only while *every* reader is full, so it runs at the speed of its fastest reader. The queues of
slower readers spill. A full queue still accepts the changes that its operator needs in order to go on, which rules out the deadlock: the
argument is in `crates/dataflow/src/wiring/mod.rs`. In the usual case of a wide time, a new view or a careless one, the chain has one reader at each
step, so nothing spills and the change streams through in pieces.

Across workers, each pair has a window of credit, and a receiver whose queue is full says from which time it is full. The second signal is
for one exchange alone, so that a stalled view does not use up the credit that fresh views need.

## Scheduling

The old scheduler gave each operator with work left a turn in every sweep, so each slow operator added its turn to every hop of every tick. Now an operator that is woken gets one slice of
2 ms at once. All the operators that have work left after that share a single slice in each sweep, which goes to the one that has had the least time since it was
last idle (*least attained service*). A backlog of 80,000 scans needs a few slices and so goes ahead of a view that has been working for seconds, without any
classification of views as good or bad. A backfill is an ordinary operator that starts with a handicap of 200 ms, which replaced a separate
background loop with its own throttle. [Scheduling by cost](scheduling-by-cost.md) has since replaced least attained service.

## What it did

The review's fourteen careless views were run on one worker with `--memory 512MiB`, on a busy machine. With backpressure, spilling and the new scheduler alone:

| outcome | views |
| --- | --- |
| Kept right within the budget | a long series, `string_agg`, a self-join under a top-k (506 MB), `now()` as a value, a join on a condition, a wide window frame, large numerics |
| Suspended with a reason | a self-join on a hot key |
| Still over the budget | wide recursion (4 GB), recursion over paths (3.4 GB), recursion over text (967 MB), a wide map (827 MB), a window over a self-join (1.5 GB) |
| Still blocking the worker | a slow `LIKE` |

What is left in the last two rows is not in the queues. It is inside single steps of single operators, and has to be bounded there.

## What a lagging reader holds back

A join that lags used to hold its inputs' arrangements at its own time, so that they could not be compacted, and every other view that shared them
slowed down as runs piled up. A reader that has changes waiting now *detaches*: it keeps references to the immutable runs that it still needs, and lets the trace go on.

## Checkpoints during a backfill

A checkpoint used to wait for every view, so a crash late in a long backfill made all the old views replay the log from before the new view's creation. The first remedy, for `serve` alone, left the
new view out of the checkpoint, and began its backfill again after a restart. [Backfilling in slices](backfilling-in-slices.md) has replaced that.

## The progress of a backfill

The rows that a view's operators have taken in say nothing of how many are to come. But a scan knows the length of the runs that it reads, and backpressure lets it run only as fast as its
readers. So the share that has been scanned is the progress, and the time left follows from the speed so far. A later stage of a plan is counted only once it begins, since its size is not known before.
