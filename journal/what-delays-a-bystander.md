# What delays a bystander

## The problem

The fault `expensive-views` sometimes delayed its bystander for 1.2 to 2.7 s, where one second is allowed. One cluster alone on a virtual machine of 8 cores never did: in 240 views the longest
wait was 243 ms. So we ran two or three at once, as the campaign had, with a build that logged every turn of over 100 ms.

## Long turns

Of 162 such stalls, 88 were a window function's, and so were the longest fifteen, of 291 to 542 ms. A stretch with large frames cannot be divided. Keeping such steps to
[a part of each period](bounded-steps.md) does not help with an operator's first one. The step reads only a snapshot, so it now runs on another thread, and its result is applied in pieces.
The other operators' turns took up to 290 ms, and were left.

## A table that crosses between shards

The one wait of over a second had no long turn to explain it. A view was sending 1.3 GB of wide rows to the other shard, and each tick's messages queued behind them, in the sender's outbox and
again in the receiver's inbox, which had no limit. Those rows now have an outbox of their own, and are read only as fast as the receiver stores them.

| build | longest wait in four trials of that view alone, ms |
| --- | --- |
| One queue, in two builds | 1278, 629, 915, 490; and 1051, 1271, 1520, 1998 |
| Two queues | 1133, 793, 526, 667 |

**Wrong guess.** We first let two bulk messages wait for the receiver. Under load a bystander then waited up to 13 s, we think because narrow rows make small messages, and a connection buffers
hundreds of those. The limit is now 24 MiB, and that wait has not come back.

**This is not enough.** With two such clusters on one machine and one disk, the same view still delayed its bystander for 2.7 s. The collector writes those rows to disk itself, which is the next suspect.

## The runs

Each had a budget of 1 GiB, and so a limit of 1,126 MiB. No answer was wrong.

| engine | at once | views | longest wait, ms | largest process, MiB |
| --- | --- | --- | --- | --- |
| `serve` | 3 | 1,060 | 658 | 1,118 |
| 12 nodes | 3 | 680 | 603 | 1,032 |
| Two shards | 2 | 220 | **2,695** in that one round, and otherwise 631 | 1,027 |
| Two shards | 1 | 160 | 782 | **1,130, and killed** |
| `serve`, with more headroom | 3 | 880 | 673 | 987 |
| Two shards, with more headroom | 1 | 160 | **1,981** in one round, and otherwise 649 | 905 |

A process used to aim for fifteen sixteenths of its budget, which under 1 GiB leaves 166 MiB below the limit. It now leaves 256 MiB, or a quarter of the budget if that is less. This costs
budgets between 256 MiB and 1.5 GiB up to a fifth of their memory for pages, and its effect on speed has not been measured.

## Careless views beside Marrow's

A server with four workers, on 8 cores that it shared with the load, took 400,000 scans a second while the review's careless views came and went, for ten seconds each. With none of them, answers were
at most 0.85 s old, so there was little to spare. With them, all answers were right, and a sample of 24 views stayed within 1.2 s. But **the slowest of the 600 fell 10 s behind in one run, and 36 s in another.**

Service is counted since an operator was last idle, so one that is never idle comes after every new view. Counting it for each commit time instead gave 18 s, in one run. That is within the spread
of the others, and the sample was a little later, so the change was not adopted. [Scheduling by cost](scheduling-by-cost.md) has since replaced that rule.
