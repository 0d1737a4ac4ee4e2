# A thousand nodes as fifty pairs of twins

**Problem.** One cell and its twin use 32 workers at most. We want 1,000, with no process in touch with more than 128 others,
20 threads and 64 MB for an idle worker, failures that stay local, and workers that come and go under load.
[the-cut.md](the-cut.md) is about what the cells compute. This is about who forms them, and who talks to whom.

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
workers one at a time until it hears two leaders. The price is that each cell reads every segment and keeps its share.

Fifty squads make cells of eight, and that is as far as timely goes within 20 threads, since it takes two for each peer. We wanted
to serve all of a cell's sockets from one pair of threads, but the constructor that this needs is private to timely, and we don't
fork it. So at 1,000 nodes 190 workers are spares, where 100 would do.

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
| more squads, with partitions handed over at a tick that the log names | See the-cut.md: some state can't be split. | not built |
| the same squads, with larger or smaller cells, one twin at a time (chosen) | Growth ends at 16 processes a cell. For some seconds a squad has no twin. | |

We had expected to record the layout in the log. But what a cell sends doesn't depend on how many workers it has, so there is
nothing to agree on: each node reads the roster's file again when it changes, at any moment, and a cell of the wrong size makes way
once its twin can carry on. The one thing that all must agree on, the cut, never changes while nodes run.

## Machines

Our first rule was that a new cell avoids the machines of its twin. On paper that gets stuck: after two failures the only cell
straddles both of its squad's machines, and no twin can ever be placed. So a squad's machines are split into two sides for good,
and a cell is drawn from one. The launcher then puts each cell on one machine, which keeps its exchange off the network, and means
that the loss of a machine of 40 nodes takes four cells and not forty.

## Wrong guesses

- We took a worker that said it was idle to be free. At 1,000 nodes a founder takes long enough over its invitations that 22 cells
  were founded from workers already spoken for, and ended at once. A leader's answer now names its members.
- `cluster down` killed the nodes one after another. With 1,000 that took long enough for the last to set about replacing the
  first, with no checkpoint left to start from. It now freezes them all first.
- We meant to carry rows between cells in feeds, which restart so easily. A feed holds its whole content, so that would have doubled
  the state of every large shuffle.
