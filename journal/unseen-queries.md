# What other people's queries cost

**Problem.** Three versions of the carrier's job, [written without sight of the engine](../bench/workloads/independent/README.md), must each hold 400,000 scans a second on 12 cores.
Their dataflows alone took 6.9, 11.3 and 15.0 cores, where Marrow's takes 2.6.

**How we knew.** `cargo bench --bench operators -- --recording FILE --workers 7 --tick-ms 100 --warmup 15 --seconds 15 --plans plans.txt`, on an 8-core VM. `--plans` prints every plan
with the cost of each operator. Its checksum of all output was the same for every build below. The VM's speed drifted by a tenth between runs, so smaller differences mean nothing.

## Plans

| what the profile showed | the rule now | what the rule costs |
| --- | --- | --- |
| A top-k for each parcel ran in two phases, and the first removed nothing. | Where rows leave only by expiring there is one phase, and the large groups of each batch are pruned before they are routed. | Each batch is hashed once more. |
| The newest mishaps of each customer were ranked for each hub, kind and customer, before the filter on the kind. That was a third of one workload. | A selective filter on a dimension goes below a top-k that has other keys too. | A row that begins or ceases to pass the filter costs all its matches. |
| A ranking by `max(w) - min(w)`, which can overflow, became a top 25 for each value of both. | Such rows are not ranked before the join. | Nothing. |
| Eight views kept a maximum for each customer, though they read nothing of the customers. | Extremes of rows that can be updated stay above a join whose other side is not read, or is not a dimension. | Deleting a customer costs its bookings. |
| A left join was a join, an anti join, two maps and a union. | A left join by key is one node, and makes one lookup. | It is not shared with an inner join of the same tables. |
| `count(DISTINCT device)` stored the stream once for each dimension and each window. | Duplicates are removed before the dimensions are joined. | Values that seldom repeat are stored twice, if the planner cannot tell that they do. |

| cores | `depot_dashboards` | `unhinted_operations` | `text_keyed_network` | `unlike_views`, at 100,000 | Marrow |
| --- | --- | --- | --- | --- | --- |
| before | 6.9 | 11.3 | 15.0 | 11.1 | 2.6 |
| the first three rules, and left joins | 5.4 | 10.0 | 13.1 | 10.4 | 2.7 |
| and the rule for extremes, with faster lookups from [other work](one-probe-for-all-runs.md) | | 8.2 | 11.6 | 10.5 | 2.6, 2.7 |
| and lazy merges, below | | 7.6 | 9.8 | 10.5 | 2.7, 2.3 |

## Merges that nobody needed

The operators accounted for only 60% of the text-keyed workload's CPU. The rest was merging. Text keys are stored in the order of their hashes, so no merge can reuse a page, and each
rewrites every string. Yet many of those arrangements hold the stream for a join with a small table, and are read only when that table changes.

| option | `text_keyed_network` | `unhinted_operations` | state of the first, MB |
| --- | --- | --- | --- |
| Merge 4 runs at once, as before. | 11.6 | 8.2 | 5,156 |
| Merge 16 at once, and tolerate twice as many dead rows, where writes are four times the lookups. | 9.6 | 7.8 | 5,257 |
| The same, wherever writes outnumber lookups (chosen). | 9.8 | 7.6 | 5,429 |
| The same, and everywhere else 8 runs for text and twice as many dead rows. | 9.7 | 7.4 | 5,352 |

The three are within the noise of each other, so we took the one without a constant to tune. Each arrangement counts its own use, so the planner needs no hint. Once state has spilled to disk, merges
are as eager as before, since each run may then cost a read.

## Judged from outside, the goals are still missed

These are single runs of the referee, at 400,000 scans a second for 60 s unless noted, with every view checked at one time. First, one process with its defaults on a quiet
machine of 32 cores. Each kept up, and its answers were right. The goal is a p99 of 250 ms on 12 cores.

| workload | p50, ms | p99 | worst | cores | peak memory, GB |
| --- | --- | --- | --- | --- | --- |
| `depot_dashboards` | 116 | 1,421 | 1,963 | 10.0 | 6.8 |
| `unhinted_operations` | 272 | 607 | 715 | 12.3 | 6.9 |
| `text_keyed_network` | 351 | 734 | 847 | 13.5 | 13.8 |

Next, on 8-core VMs, one replica of two processes with six threads each, and the other roles on a third VM. Rows thus crossed a slow network between threads.
`unlike_views` was run at its full rate only in this way.

| workload | p50, ms | p99 | worst | the workers' cores | result |
| --- | --- | --- | --- | --- | --- |
| `depot_dashboards` | 236 | 2,455 | 3,041 | 9.2 | It kept up, and the answers were right. The worst rows came with the two new price lists. |
| `unhinted_operations` | 474 | 1,088 | 1,307 | 10.2 | It kept up, and the answers were right. |
| `text_keyed_network` | 1,911 | 3,600 | 3,916 | 12.6 | It was saturated, and the answers were right. |
| `unlike_views`, at 100,000 for 300 s | 49,847 | 180,634 | 184,574 | 10 to 12 | It fell behind, and took 88,000 rows a second. The subscriber lost its place with 410. |

A new price list changes a rounded charge of every booking, in six views that each compute it for themselves, and twice, since it can overflow. The other workloads have no such
peak in their profiles: no operator takes over 5%, and no function over 7%. With 40,000 rows a second and a retention of 30 s, `unlike_views` on one VM took 5.9 cores and at worst 709 ms,
in a run that was invalid because the referee itself sent 2 ms too late. Much of its cost is therefore for each tick of its 5,000 operators, and not for each row.

`marrow_replanned.py` passed on a cluster of twelve nodes, on three such VMs and with six threads in each replica: p50 103 ms, p99 172 and at worst 488.

## Options that we did not build

- **Bands for windows of several lengths.** Each row would be aggregated once in place of once for each length, which looks like a large gain in a run that is shorter than the windows.
  It saves nothing once rows leave them, as [the earlier entry](shared-expressions-and-thresholds.md) explains.
- **Computing a parameterized plan only for its instances' values.** Five views of rare events pay for all events, about 5% of one workload. But a new instance would then need a backfill.
- **Reading a table's own schedule for its windows.** That would save one copy of the stream, and 1 to 2% of the CPU.

## A join that was never planned again

An earlier run had left a bad join, which three views shared over a keyed table, unreplaced. We tried sixteen such queries against the planner, with tables of 10,000 to 200,000 rows. Every join that multiplied rows
was replaced for all three views, except where the whole join had about ten million rows and the tables did not change. That is below the least saving for which a plan is replaced, so it is
our best guess at the cause. A test now covers three of the queries.
