# Backfilling in slices

## The problem

A new view took its tables' whole content as one change, at the tick that created it. Its operators stood at that time until they had worked through it, and a checkpoint waits for every
operator. So during a backfill of an hour a cluster took no checkpoint, the log and the outboxes between shards piled up, and a crash replayed all of it and began the backfill again.
`serve` left the new view out of its checkpoints. A cluster could not, for two reasons. Replicas must agree on a view's first time, or a subscriber that moves from one to the
other meets a gap. And a shard sends an operator's whole input to the others only once, so it cannot start again alone.

## The options

They were weighed on paper.

| option | checkpoints go on | resumes | several shards | what it costs |
| --- | --- | --- | --- | --- |
| An entry in the log says that the view is ready, and earlier checkpoints leave it out | yes | no | no | A commit for each view. |
| Save a lagging operator's queues and the position of its scan | yes | yes | no | A position in a run means nothing to the other replica, so a receiver could not take half of its rows from each. |
| Slices in the log, and each source passes only the changes to keys that have been read | yes | yes | yes | A private copy of every operator between a source and the new one, since those have dropped the key and are shared. A sliding window's copy needs its own schedule. |
| **Slices in the log, read from the sources as they were at the start** | yes | yes | yes | The pinned runs stay on disk, as they did before. A row may be retracted before it is added. |

We began with the third option, and turned to the fourth on seeing that most state does not mind a retraction that comes first. An index, a sum, a distinct count and a schedule only add up what they are
given, in any order. The other operators (top-k, ranks, windows, lists and percentiles) get a gate that stores retractions until all the sources have been read, and then releases them in slices too.
The gate is on the receiving side. A sender's retractions depend on which of them happened to cancel within a tick, so they could not be sliced alike in two replicas.

## The design

- The gateway marks a new view as backfilling if its tables hold 100,000 rows or more. Other views, and ad-hoc queries, start at once as before, with no further commit.
- Each stateful operator is filled by itself, in the order of the plan, and nothing reads it until it is full. So a join never runs on half of an input, an anti-join never emits rows that it must take back,
  and no expression fails on an answer that never existed. A join against a shared index is only part of the scan that feeds the next operator.
- A slice names an operator, a shard and a rank in a source's order, so cold state is read in the order in which it lies on disk. Either replica proposes the next one once it has worked off the last, and sizes
  it to take a second. Shards that exchange rows go in rounds, in which a shard that only receives proposes an empty slice to say that it has kept up.
- A view that ends in a filter, a join or an expression that can fail has no state that holds its rows. Those are gathered in a temporary index, so that the view's first content takes time in proportion to the view.
- A last entry installs the view, and is its first time in every replica.

The engine accepts any slices in any order. Whatever needs an operator that is not full gives it all the rest at once, which is how a view that shares it, or a replica that has missed the beginning, stays right.
That made the design easy to test: the oracle draws slices at random, and crashes and resizes replicas between them. It would also block checkpoints, so a replica postpones an ad-hoc query that needs such an operator.
