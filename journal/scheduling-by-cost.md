# Scheduling by what a view costs

## The problem

With the review's careless views beside Marrow's 600, [the slowest of the 600 fell 10 to 36 s behind](what-delays-a-bystander.md). Backlogged operators were served by how little time they had had
since they were last idle. That rule has two faults, and they add up.

- It punishes lateness. Once one of Marrow's operators is a tick behind it is never idle, so its count grows for ever, and it falls further behind.
- It rewards a careless view for being a chain. The operators behind its bottleneck drain their queues, go idle and begin again from nothing, each with a slice of its own at once.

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

An operator's *demand* is its working time for each second of commit time that it gets through. It does not depend on how late the operator is, so no delay can feed on itself. It grows without
limit for an operator that is stuck on one time. A view's *cost* adds up its operators' demands, each divided among the views that share it, and an operator is scheduled at the cost of its cheapest view.
Each worker measures this by itself, so nothing is exchanged and nothing has to agree.

A view that costs over a quarter of a worker is *costly*. Costly views together get a tenth of the time that cheap ones could have used, and all the rest. Within each class, shares are inversely
proportional to cost. The same measure now governs two other things that views share.

- **The collector.** Costly views' rows have their own window of credit, and wait in a queue that is served for 5 ms at a time.
- **The disk.** An operator that costs a whole worker waits while more than 8 MiB of spilled data is unsynced. Otherwise it fills the system's cache, and the log's own syncs wait for all of that.

Merges and memory have no such priority. A careless view causes merges only as fast as it runs, but its pages evict those of other views like any others.
