# Subscribing to one parcel

**Problem.** A subscriber could follow only whole views. A view for each parcel worked, but took an administrator, a change of the catalog
for each page, and a name that someone had to drop. We want 20,000 subscriptions to different values, with 500 opening each second.

**Options.**

| option | why not |
| --- | --- |
| a view for each subscription, as an instance of a parameterized plan | Each opening changes the catalog's version, and the log takes one such change at a time. |
| compute the answer for every value, and filter at the gateway | Every gateway would hold and receive a copy of the table. It works only for equalities. |
| join the query with a table of the values that are in use | Chosen. An opening is one row of input, which is batched like any other. |

**The table of leases** is append-only, with a retention of a minute, under a `DISTINCT`. Gateways write their subscribers' values again every 20 s.
Nothing is ever deleted, so there is nothing to count, and nothing to clean up after a gateway that dies. Replay, checkpoints and sharding
needed no change, because the table and the view are ordinary ones that no listing shows.

**A marker row** for each leased value tells a gateway, from the feed alone, at which times an answer is real. That one mechanism serves
opening, the check of `after`, and a lease that lapses in an outage: the retractions that a lapse causes are never sent, but are added to the insertions
that follow the renewal. A live query is simply dropped with anything that it reads, and subscribers bridge that gap in the same way.

**Every gateway indexes every answer.** Keeping only its own subscribers' answers would save memory, but a resumption or a second subscriber
would then scan the view, and a gateway's death causes thousands of those at once.

**Errors are rows.** A view's errors belong to the whole view, so one customer's zero would have broken every customer's page. The planner
already traces an error to parameter values for parameterized plans, so a live query's plan turns that into columns.

**Wrong guess.** We expected decorrelation over a domain to give good plans by itself. The recorded plans showed `events JOIN orders` being
computed and indexed in full before it met the leases, and the same for a subquery's `GROUP BY`. Equalities with a parameter are now pushed
down, and joins begin at the leases (`testing/crates/plan/plans/stories/live.txt`). A correlated subquery that reads no parameter is still computed for all keys.

**Literals are not turned into parameters.** `count(*) WHERE kind = 'lost'` needs no state, whereas with a parameter it needs an index of the table.

## Measurements

These are one run each of `deltaflow bench --rate 400000 --seconds 90 --warmup 20`, without and with `--subscriptions 20000`, of which 500 were
replaced each second. The twelve nodes ran on four quiet virtual machines with 20 cores in all. Each worker had five threads, and each gateway shared three
cores with half of the load generator. Delays are the p50, p99 and worst, in milliseconds.

| | without | with 20,000 subscriptions |
| --- | --- | --- |
| freshness of the 600 views | 132, 273, 363 | 156, 362, 455 |
| a page's first answer | | 113, 197, 385 |
| a page's changes, from when they were due to be sent | | 162, 269, 534 |
| cores of the engine | 9.1 | 11.0 |
| cores of one gateway | 0.27 | 0.92 |
| answers held by one gateway | | 320 MB |

All 65,000 pages' summed changes were right. On these small machines the main job misses its p99 of 250 ms even alone, so the run does not show that
it stays within that limit beside the pages. The second run also maintains one more view, of each customer's ten newest parcels.

On one quiet machine with 32 cores, every limit was met. This is one run of 45 s with `--subscriptions 20000 --processes 2 --nodes 12`, in which the engine took 18 cores
and all 42,500 pages' summed changes were right.

| | p50 | p99 | worst |
| --- | --- | --- | --- |
| freshness of the 600 views | 109 | 209 | 322 |
| a page's first answer | 82 | 142 | 193 |
| a page's changes | 125 | 193 | 254 |

**Wrong guess.** An earlier run collapsed after a minute, and looked like an engine that had fallen behind. The gateway was half idle, and the load
generator had used up its machine's 16,384 ephemeral ports on open and recently closed connections.
