# Cutting one plan among many cells

**Problem.** One cell stops being useful at about 16 processes, and fails as a whole. A thousand nodes must run any SQL that
one cell runs, with every worker on its share, and a failure must stay local. How the nodes are grouped and connected is in
[shards.md](shards.md). This is about what they compute.

## Where a plan is cut

| option | what it costs | |
| --- | --- | --- |
| leaves, then mergers, then tops, with rows going only upwards | A plan can have any number of exchanges, so the last layer takes all that is left. Worse, a large join meets a table where that table lives, which is on the leaves: the middle layer would hold a second copy of everything without hints, and sit idle with them. | not built |
| all cells alike, and every exchange goes to all of them | Nothing to guess, and the work is spread perfectly. But each round costs a message for each pair of cells. | chosen up to about 16 cells |
| the same, but operators that usually shrink their input go to a few mergers | A guess by kind of operator, which can be wrong about speed alone. | chosen for more |

The last two are one mechanism. Each node has a tier, any tier may send to any other, and with no mergers the leaves stand in
for them. A lone cell is the cut with one leaf, where nothing crosses. Replicated tables and constants are whole in every cell,
so that reading them sends nothing. A view is not cut at all: each cell sends its share of the changes to the view's front,
chosen by id, so 600 views load all the fronts alike, however few families they form.

Marrow's 600 views on 52 cells of one worker, in one process, give the same checksum under every cut
(`cargo bench --bench operators -- --rate 10000 --tick-ms 500 --workers 1 --leaves 44 --mergers 8`). Twins make it four times
as many parcels.

| cut | parcels a tick | cores |
| --- | --- | --- |
| one cell | 0 | 0.07 |
| 52 leaves | 10,659 | 1.03 |
| 44 leaves and 8 mergers, with `DISTINCT` on the leaves | 2,771 | 0.48 |
| 44 and 8 (chosen) | 527 | 0.40 |
| 44 and 8, with `--no-hints` | 8,733 | 0.80 |

## What crosses

| option | what it costs |
| --- | --- |
| timely between all processes | what we are getting away from: 62 ms for a tick of one record, on 64 processes |
| a feed for each crossing, as between cells and gateways | A feed holds its whole content and a minute of changes. That makes any restart easy, and doubles the state of a large shuffle. |
| one frontier for each pair of cells | One slow view, or a new one, would stop them all. |
| one load for each crossing, pair and tick; loads of one round share a parcel (chosen) | Empty loads: about 20 bytes each. |

A load is taken whole, from whichever twin is first, so the carrier may repeat and reorder as it likes. That needs twins to
send the same. One thing broke it: each worker picks its own candidates for a top-k, and those depend on how many workers there
are. So each cell picks again before it sends, which also leaves mergers less to read.

## Restarting

| option | what it costs |
| --- | --- |
| all cells checkpoint at the same ticks, and go back to the last that all have | Agreement among 50 cells, and one slow disk holds back everybody's. |
| a checkpoint includes the letters that their readers have not yet saved (chosen) | Each letter is written to disk once. |

Two things follow from cells keeping no copy of what they sent long ago.

- A checkpoint can't leave out a view that is catching up, as a lone cell's does. It waits, and so letters are kept for longer.
- A cell with no checkpoint on either twin can't get back in alone: the others are waiting for it, and couldn't send their
  content if they wanted to. So *every* cell starts again from one base of the log, and replays its minute. That takes two lost
  disks in one squad, and we chose a long pause then over doubling all state.

One-off queries must start at the same tick everywhere too. A message to every cell, naming a tick a little ahead, would be
quicker, but a cell that missed it would disagree with the others about which nodes exist. So they go through the log, with
their plan, and cost two ticks more than in a lone cell.

## Moving partitions

| option | what it costs |
| --- | --- |
| hand ranges of keys from cell to cell at a tick | State whose key was projected away can't be split. Top-k candidates change with the split, under an operator that has forgotten its losers. |
| more cells than nodes, moved whole | Each tick's fixed cost, several times over, for good. |
| the number of cells is fixed, and each changes its number of workers (chosen) | Growth ends at 16 processes a cell. Changing the cut is a rebuilding. |

A new twin starts from the other's checkpoint, whatever its size, and no other cell knows. Rows are routed to their new workers
wherever the plan knows how they were placed, and the other nodes catch up with those. With 19 million scans under Marrow's
views, `deltaflow serve` took this much processor time to be ready again, one run each:

| from a checkpoint of 4 workers, or for the last column 8 | the same size | doubled | halved |
| --- | --- | --- | --- |
| none: from the log's tables | 114 s | | |
| moving only tables, and what other cells feed | 1.5 s | 77 s | 63 s |
| moving all that has a known place (chosen) | 1.5 s | 25 s | 22 s |

## Telling a slow view from an outage

A lone cell suspends a view that falls behind its tables, and lets input wait only for a majority of its views. Neither can be
judged by one front: all its views stop when any squad does, and it may hold just one. So each cell greets the fronts once a
second, with how far its tables have got and how many of its views keep up.

## Measured

Work for each scan should not grow with the cluster. We played the referee's Marrow, at 400,000 scans a second, to cells of 8
workers, with ticks as much longer as there are more cells. So each worker's tick is as large as it would be at 400,000 a second
on 2 cells and 3,200,000 on 16. It is processor time in one process on a crowded machine, with no network: a model, and not a run.

| cells | cores, with hints | busiest worker / mean | cores, without | busiest / mean | parcels without hints, bytes a scan |
| --- | --- | --- | --- | --- | --- |
| 1 | 3.6 | 1.06 | 4.1 | 1.03 | 0 |
| 2 | 4.4 | 1.14 | 5.6 | 1.18 | 32 |
| 16 | 4.2, and 3.8 when run again | 1.54, and 1.25 | 5.4 | 1.23 | 65 |

The busiest is the first worker of the first cell, where the overall top-k lists end.

**Wrong guesses.**

- We put `DISTINCT` on the leaves, since it can be as large as its input. Five small ones in Marrow then had every leaf write to
  every other at every tick. A large one on the mergers is the cheaper mistake.
- At first a cell with no checkpoint had the others keep their tables and start their views again at the present tick, which is
  quicker. The fault suite objected: the views lost their minute of history, and subscribers got 410. Starting from the old
  base keeps the promise, and took less code.
- Dividing a load among workers, we assumed that each gets one share. A key's copies wrap around, so a worker can get two. The
  oracle failed on 45 seeds of 80, before the change was committed.

**Limits.** While a new view catches up, no cell completes a checkpoint, so letters and the log pile up. Spreading a join's
possibly hot keys happens twice, among cells and among workers, so its other side is held up to 18 times with 16 cells of 8
workers. Whatever has no key at all (a grand total, one overall top-k, a recursion) ends on one worker of the first merger.
