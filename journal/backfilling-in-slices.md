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

## What the runs showed

Marrow's 600 views took 400,000 scans a second, and three more were created together: a count by device and kind, a count in ten million groups, and a join of scans and manifests that shares nothing.
Every worker was killed when one of those was about 40% done. A machine had 8 cores and 24 GB of disk, which is why no run holds 500 million scans. Each row is one run. The age is that of the 600 views, as one subscriber saw it.

| shape | million scans at the start | worst age before the kill | fresh again after | the backfill went back from | oldest checkpoint before the kill |
| --- | --- | --- | --- | --- | --- |
| `serve`, first build | 160 | 1.2 s | 19 s | 41% to 36% | 22 s |
| 12 nodes, first build | 160 | 0.7 s | 20 s | 45% to 31% | 52 s |
| two shards, with rounds among backfills | 90 | 0.7 s | 10 s | 20% to 0% in one replica, and not at all in the other | 9 s |
| 12 nodes, with rests too | 110 | 0.4 s | 12 s | 49% to 29% | 15 s |

The first two runs ended with a full disk before the join was done, and after their restarts the 600 views were at times 2 to 5 s old. They led to two changes.

- **Rounds among backfills.** The join advanced by 1% in 25 s, and checkpoints waited for it. The scheduler favours the operator that was idle most recently, so the new slices of the other two starved it. Now no backfill gets two slices ahead of another.
- **Rests.** One replica came back later than the other, never gained on it, and was 130 s behind when its disk filled. Now both rest between slices while either trails.

In the last run the 600 views were never over 0.5 s old once they had recovered, and both counts added up to the table's 176,720,092 rows.

A worker also adds up a slice's partial sums before it sends them to another shard, while they fall in fewer than about 200,000 groups. That was in the run on two shards, and was not measured against a build without it.

## Half a billion scans

`bench/scripts/new_views.py` created the same three views over 500 million scans, at 400,000 a second, with [scheduling by cost](scheduling-by-cost.md). There were four shards, and each of the eight workers had three threads, 10 GiB and a virtual
machine of 4 cores. Every worker was killed after 50 s, when the views were 19 to 45% done. This is one run.

- The 600 were at most 0.21 s old before, and 0.78 s during the backfills. No batch was deferred except around the crash.
- After the crash they were at most 9.3 s old, and fresh within 15 s. The join went back from 45% to 32%, and the others not at all.
- The oldest checkpoint was at most 31 s old, but after the crash it reached 72 s before every replica had taken another.
- All three views were done after 133 s. Both counts added up to the table's 566,736,086 rows, and the join to all of those that have a manifest.

## What is not solved

- A replica that restarts from an older checkpoint must replay the slices that the other has had, and takes no checkpoint until it has caught up. In the last run that took one replica 110 s, and on two shards a minute. Rests end with the backfill, which does not wait for it.
- A slice cannot divide the rows under one key, unless the index has no key and its first column is a number.
- Checkpoints still wait for a slow view on small tables, a recursion, a new index, and a table that gains a column.

## An outage with state ten times the budget

`serve` was stopped with 7.6 GB of state, and started again 36 hours later with `--memory 768MiB`. It did not come back right.

- The process passed the budget while it loaded its checkpoint, and peaked at 1,777 MiB. Filters always stay in memory, and those of one arrangement of 151 million rows took about 420 MiB.
- The tables expired their rows as fast as their fastest reader took them, so up to 10 GB waited for slower ones. With 8 GB of disk left, views were suspended for that.
- Other views were suspended as exploding, since the tables whose rows they were retracting were empty by then. Only this has been fixed: a view's work is now compared with the largest size of its tables while it has stood still.

[Another entry](expiry-after-an-outage.md) has what was done about the rest.
