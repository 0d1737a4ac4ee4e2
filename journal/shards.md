# A thousand nodes as fifty pairs of twins

**Problem.** One cell and its twin use 32 workers at most. We want 1,000, with no process in touch with more than 128 others,
20 threads and 64 MB for an idle worker, failures that stay local, and workers that come and go under load.
[sharding-a-plan.md](sharding-a-plan.md) is about what the cells compute. This is about who forms them, and who talks to whom.

## Grouping

| option | what it costs | |
| --- | --- | --- |
| one pool of workers, and a coordinator that seats them | A new role that must itself survive failures, and has 1,000 peers or a tree. | not built |
| one pool, and the census that we had | Each worker asks every other, five times a second. | not built |
| fixed *squads*, each of which does what the whole cluster did (chosen) | A spare can help only its own squad. | |

A worker's squad is its place in the roster's list, modulo the number of squads. So the small cluster is the case of one squad,
and the placement that was already simulated and tested runs in each.

## Peers

We began to design a tree of relays, to bring ticks and rows down and health up. Then we counted. Only a cell's first process
needs the log or the other cells. If the others never dial them, and listeners hold links to a squad's two leaders alone, then
with S squads:

| process | its peers | at S = 50 | measured, at 1,000 nodes |
| --- | --- | --- | --- |
| a leader | 2 (S − 1) leaders, its own squad, 3 stores, 2 sequencers, the gateways | 124 | 123 |
| a store, a sequencer | 2 S leaders, and the other roles | about 108 | 109, 106 |
| a gateway | 2 for each squad that holds views, and the log | 25 | 25 to 28 |
| any other worker | its squad | 19 | 19 |
| etcd | its members, the sequencers, the witnesses | 7 at most | 4 |

So there is no tree. It took one change to the wire, a client that hangs up when unused, and a listener that tries a squad's
workers one at a time until it hears two leaders. The price was that each cell read every segment and kept its share,
until segments were [dealt](a-share-for-each-shard.md).

Fifty squads make cells of eight, and that is as far as timely goes within 20 threads, since it takes two for each peer. We wanted
to serve all of a cell's sockets from one pair of threads, but the constructor that this needs is private to timely, and we don't
fork it. So at 1,000 nodes 190 workers were spares, where 100 would do.

Then cells of eight proved too large for 64 MB. We had measured a leader after 100 s, and taken that for its size. But timely writes
through two buffers of 1 MB for each peer and each direction, and an idle cell takes minutes to touch them all: a leader grew from 28 MB
to 60 with only 17 squads to talk to. Its heap without them is 15 MB, of which 3 are a second copy of the catalog and 3 are links' buffers.

| option | what it gives | |
| --- | --- | --- |
| no huge pages until a process knows its size; no standing thread to tidy the feed (done) | about 4 MB, and a thread | |
| hand timely smaller buffers than it asks for | 25 MB, but against its contract, and every message would have to be torn to fit | not built |
| our own sockets in place of timely's | 28 MB and 13 threads, and cells of nine | not built: a library that works, for a limit that we can meet |
| cells of seven (chosen) | 4 MB and two threads. A hundred more workers are spares, 290 in all. | 59 MB, 16 threads |

## Few large cells or many small ones

300 nodes on one crowded machine, 10,000 scans a second, ticks 400 ms apart; the workers' processor time over 5 s, one run each.

| squads | of them, mergers | processes a cell | cores: leaders + the rest | p99 ms |
| --- | --- | --- | --- | --- |
| 32 | 0 | 4 | 5.9 + 3.3 | 650 |
| 32 | 6 | 4 | 3.2 + 2.1 | 561 |
| 17 | 0 | 8 | 2.9 + 4.4 | 663 |
| 17 | 4 | 8 | 1.9 + 3.3 | 592 |

Mergers matter and the size of a cell hardly does. So cells have four processes for as long as there may be more squads, since a
failure then takes less with it, and beyond 16 squads a fifth are mergers. A tick costs a worker 5 to 8 ms, averaged over leaders
and the rest, and the default tick is as long as keeps that to about two fifths of the cores.

## Adding and draining

| option | what it costs | |
| --- | --- | --- |
| a second whole layout beside the first, and gateways that follow both | Twice the peers and the memory for a while, and all state rebuilt from the log. | not built |
| more squads, with partitions handed over at a tick that the log names | See sharding-a-plan.md: some state can't be split. | not built |
| the same squads, with larger or smaller cells, one twin at a time (chosen) | Growth ends at 16 processes a cell. For some seconds a squad has no twin. | |

We had expected to record the layout in the log. But what a cell sends doesn't depend on how many workers it has, so there is
nothing to agree on: each node reads the roster's file again when it changes, at any moment, and a cell of the wrong size makes way
once its twin can carry on. The one thing that all must agree on, the cut, never changes while nodes run.

## Machines

Our first rule was that a new cell avoids the machines of its twin. On paper that gets stuck: after two failures the only cell
straddles both of its squad's machines, and no twin can ever be placed. So a squad's machines are split into two sides for good,
and a cell is drawn from one. The launcher then puts each cell on one machine, which keeps its exchange off the network, and means
that the loss of a machine of 40 nodes takes four cells and not forty.

## What broke first

We expected the letters between cells to be the limit, and it was the reading of the log. At 4,000,000 scans a second, 32 cells read
about 50 MB/s each from four stores. The workers went idle and the stores' work doubled. We took that for hedging: once every read
outlasts 25 ms, each is made three times. We didn't count the reads.

| at 4,000,000 a second, on 32 worker machines | p99 ms |
| --- | --- |
| four stores, hedging after 25 ms | never caught up |
| four stores, hedging after three times the usual read (chosen; a later build) | 1,713 |
| twenty stores | 1,067 |
| twenty stores, the later build, and ticks of 100 ms | 918 |
| segments split by squad, so that a cell reads only its share | [built later](a-share-for-each-shard.md) |

The last is the real cure. The sequencer's limits on rows in flight had also been set for one cell, and made a backlog load at
420,000 rows a second on any number of machines. They now grow with the squads, and it loads at 2,000,000.

## At 10,000 nodes, on paper

With squads of twenty, that is 500 squads: 400 leaves and 100 mergers. In the order in which they would break:

| what | grows as | at 1,000 | at 10,000 | cure |
| --- | --- | --- | --- | --- |
| **a leader's peers**, and a store's | 2 S | 123 | 1,020 | Past about 1,200 nodes the limit of 128 is gone. Squads would be grouped by 50, with a relay between groups. Letters are opaque and may be repeated, so a relay needs no state. |
| **reading the log** | 2 S × 8 requests a tick; the bytes follow the rate alone | 800 a tick | 8,000, each for a few rows | Have those relays ask for a group's shares at once. |
| **letters** | 4 × leaves × mergers, and a few times 4 × mergers² | about 3,000 a tick | about 280,000, and 1,000 or more at each merger | A second layer of mergers, or relays that bundle. |
| **folding** | the rate | keeps up with 4,000,000 a second | the same, on one machine | Let each squad fold its own share. |
| **the slowest squad** | the chance that some squad is down to one cell | at a failure every 10 s and 8 s to repair, a second failure in the same cell's twin comes about every half hour | ten times the failures, and as many times the pauses | Three cells a squad. |

etcd and the sequencer's own work don't grow: a tick names segments, and never cells. The sequencer hears five reports a second
from each cell, which would be 5,000, and about a core.

## Wrong guesses

- We took a worker that said it was idle to be free. At 1,000 nodes a founder takes long enough over its invitations that 22 cells
  were founded from workers already spoken for, and ended at once. A leader's answer now names its members.
- `cluster down` killed the nodes one after another. With 1,000 that took long enough for the last to set about replacing the
  first, with no checkpoint left to start from. It now freezes them all first.
- We thought that using under half of the cores left room for a client on the same machine. But a tick wakes 800 workers at once, and
  the referee's sending was late by 273 ms at the 99th percentile, then by 119 with the workers at niceness 5, and by 32 at 19. So
  workers take the lowest priority, but only where there are more than two to a core.
- We meant to carry rows between cells in feeds, which restart so easily. A feed holds its whole content, so that would have doubled
  the state of every large shuffle.
