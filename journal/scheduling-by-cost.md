# Scheduling by what a view costs

## The problem

With the review's careless views beside Marrow's 600, [the slowest of the 600 fell 10 to 36 s behind](what-delays-a-bystander.md). Backlogged operators were served by how
little time they had had since they were last idle. That rule has two faults, and they add up.

- It punishes lateness. Once one of Marrow's operators is a tick behind it is never idle, so its count grows for ever, and it falls further behind.
- It rewards a careless view for being a chain. The operators behind its bottleneck drain their queues, go idle and begin again from nothing, each with a slice of its own at
  once.

## The options

They were weighed on paper, and only the last was built.

| go first | what goes wrong |
| --- | --- |
| Views that are keeping up | A view that has fallen behind, as all have after a restart, is no better than a careless one, and may never get back. |
| Older views | An old view that turns careless starves every newer one. |
| Every view alike, by fair queueing | Fourteen careless views leave one of Marrow's dearer views a fifteenth of what is spare, which is less than it needs. |
| The cheapest, strictly | Under overload the dearest healthy views stand still. Input then takes them for careless and [does not wait for them](which-views-input-waits-for.md). |
| **The cheaper, by weight** | A view can be slowed by views that are cheaper than itself, if together they fill the worker. That is an overload. |

## The design

An operator's *demand* is its working time for each second of commit time that it gets through. It does not depend on how late the operator is, so no delay can feed on itself.
It grows without limit for an operator that is stuck on one time. A view's *cost* adds up its operators' demands, each divided among the views that share it, and an operator
is scheduled at the cost of its cheapest view. Each worker measures this by itself, so nothing is exchanged and nothing has to agree.

A view that costs over a quarter of a worker is *costly*. Costly views together get a tenth of the time that cheap ones could have used, and all the rest. Within each class,
shares are inversely proportional to cost. The same measure now governs two other things that views share.

- **The collector.** Costly views' rows have their own window of credit, and wait in a queue that is served for 5 ms at a time.
- **The disk.** An operator that costs a whole worker waits while more than 8 MiB of spilled data is unsynced. Otherwise it fills the system's cache, and the log's own syncs
  wait for all of that.

Merges and memory have no such priority. A careless view causes merges only as fast as it runs, but its pages evict those of other views like any others.

## Careless views beside Marrow's

`bench/scripts/careless_views.py` ran each of 22 careless views for 7 s, beside the 600 at 400,000 scans a second and under `--memory 4GiB`. Each replica had four threads and
a virtual machine of 8 cores, and the load had another. The age is that of the slowest of the 600. Each row is one run, and wherever the load ran to its end, its answers were
right.

| engine | worst age with no careless view | with any one | slowest `DROP` | with all at once |
| --- | --- | --- | --- | --- |
| `serve`, before | 0.37 s | 2.8 s, and 1.2 s with another | 1.03 s | 11.6 s, and over a minute after a restart |
| `serve`, with the scheduler alone | 0.18 s | 0.99 s | 0.45 s | 1.9 s |
| `serve`, with all of it | 0.39 s | 0.96 s | 0.54 s | 2.5 s, with only five of the worst |
| 12 nodes | 0.29 s | 0.73 s | 0.35 s | 4.9 s |
| Two shards | 0.28 s | **1.11 s** with the wide map, and otherwise 0.90 s | 0.29 s | 3.4 s |
| 12 nodes with 12 GiB and less history | 0.32 s | | | 0.89 s |

With all at once under 4 GiB the process stays so near its limit that it [gives back every block as it is freed](keeping-the-budget.md). It then took 550,000 page faults a
second and two cores in the kernel, which slows every view alike.

**What did not help.** Keeping every turn of over 5 ms to the first 150 ms of each period gave 1.4 s in place of 0.89 s. Clusters with all their nodes on one machine of 8
cores were 0.8 to 1.1 s behind with no careless view, and fell further behind with them.

**A restart is still slow.** No checkpoint is taken while a view lags, so a crash replays all that came since. Twenty seconds after the views were created, killing every
worker cost 17 to 27 s. Killing one worker of a cluster gave a worst age of 0.9 s in one run and 3.0 s in another, and its replica caught up after 60 to 98 s.

After such a crash the producers' rows are late, and count as a backlog. Beside careless views that was admitted at about the rate at which rows came, so the producers stayed
20 to 35 s behind. **Wrong guess.** A backlog waited for every view that was less than ten seconds behind, even one of other tables. It now waits only for views that read it,
but the producers caught up no sooner. The next suspect is the backlog's window, which the views must apply before another is admitted, so that longer turns lower the rate.

## Random expensive views

The fault `expensive-views` ran under `--memory 1GiB` on virtual machines of 8 cores. No answer was wrong.

| engine | at once | views | longest wait, ms | largest process, MiB |
| --- | --- | --- | --- | --- |
| `serve` | 3 | 2,040 | 887 | 1,021 |
| 12 nodes | 3 | 1,360 | **1,118** and **1,077** in two rounds, and otherwise 806 | 958 |
| Two shards | 1 | 160 | 428 | **1,288, and killed** |
| Two shards, with fewer samples | 1 | 160 | 450 | **1,130, and killed** |
| Two shards, with bursts remembered too | 1 | 460 | 852 | 988 |

The runs on two shards had one seed, and both kills came in the same round, amid a recursion over strings of up to 750 kB. We found two causes. To place a run that retires,
the worker read 256 of its rows in one step, however wide they were, and it now reads 2 MiB at most. And the arrangements' share grew to fill whatever was free between the
recursion's bursts, so that each burst began from the target. It now stays put for 3 s after a burst, and that round took 988 MiB. What this costs Marrow under a small budget
has not been measured.

The wide `DISTINCT` that crosses shards now delayed its bystander for 0.40 to 0.64 s in five trials, against 0.82 to 1.16 s before the collector's queue and the wait for the
disk. With two such clusters on one disk it was still up to 5.2 s, against 14.5 s. Most of that is spent on the bystander's *write*, so the disk is the cause, and not the
collector as we had thought.
